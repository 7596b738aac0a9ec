# An index entry counts only while its own segment is stitched

## Problem

An entry names a key and a ledger, not a segment. Searches, merges and shard pages accepted it if *any* segment of the store had that ledger.
So the entries of a removed foreign segment returned with its replacement, and those of an unstitched one counted. Measured on c11488c6: 74 of 480 replies were wrong for good, with status 200.

## Attributing an entry

| Option | Verdict |
|---|---|
| Store the segment's ID in each entry | Rejected without a build: it enlarges every entry, and the ledger already determines the segment if segments do not overlap |
| Rewrite a file when a segment leaves it | Rejected: a drain would rewrite files of up to 8 GiB again and again, and a crash in between leaves the false entries |
| Let overlapping segments share a file if both are stitched | The first plan. A mark can be revoked, and after a restart nothing says whether a listed segment left as superseded or as foreign |
| Each run accepts only the ledgers of the stitched segments that it owns, and no merge joins overlapping segments | Chosen. It needs no new bytes, and holds after any crash, since a file already lists its segments |

Overlap is the short segments at the tip beside their full one, for a few seconds. Files wait until 16 disjoint ones are in a tier. Runs in memory are flushed in any disjoint group, since uploads wait for them.

## Curing existing nodes

A poisoned file cannot be recognized, because a later merge drops the foreign segment from its list. So the key rules became version 4, and every file is rebuilt.

| While a file of rules 3 is rebuilt | Verdict |
|---|---|
| It answers nothing | An outage of every search, for hours at full size |
| It answers for all but the lists | An outage of offers, data entries, contracts' balances and Horizon's accounts |
| It answers everything as before | The wrong answers last until the rebuild ends |
| It answers everything, each hit is confirmed, and its removals exclude no member | Chosen. Poison only adds entries, so confirmation removes it |

One exception came later: rules 4 also add [calls that rules 3 lack](bugs/old-index-omits-muxed-transfer.md), so those histories are 503 meanwhile.

Until then a list reads one ledger for each member that it has ever had, so the offers of a market maker come in many short pages.
What forged meta has kept out of an old file stays absent until that file is rebuilt.

Measured with real directories of c11488c6 (20,000 ledgers, 156 segments, half of them replaced by a fork's and replayed; 2 cores):

| | Right | Wrong | 503 |
|---|---|---|---|
| c11488c6 | 406 | 74 | 0 |
| This version, during its rebuild of 4.2 s | 408 | 0 | 0 |
| Afterwards | 480 | 0 | 0 |

Two runs with 312 segments were not poisoned at all: above 256 the old index loaded in the background, and the leader removed the foreign segments first.
In a run with 78 segments, most of which had been only in memory, the first search was 503 after its wait of 3 s.

## A start without the index

`Open` used to build up to 256 runs before the store joined the consensus. It now builds none. Segments without a run go first, newest first, and then the outdated files one by one, so that each frees its space early.

A plain 503 meanwhile would make every restart of a single store visible. So a search waits up to 3 s if a store says that it is indexing the ledger and has at most 256 segments left.
That was not enough: status said `synced` at once, and a client that trusted it got 503. So the node does not become synced while as many stores as there are replicas are in that phase.
A bounded wait inside `Open` was rejected: it delays the vote, and the ledgers that need no index.

`BenchmarkRestartAfterPowerLoss` deletes the index, the marks and the page checksums of 16 segments of 77,000 payments each. That emulates a power loss; the page cache stays warm.
Measured on 4 cores of a shared machine, alternately:

| Seconds from the start until | c11488c6 | This version |
|---|---|---|
| The store has joined | 4.30, 3.61, 3.40 | 0.03, 0.01, 0.01 |
| It serves a ledger | 4.31, 3.61, 3.40 | 0.59, 0.25, 0.57 |
| A search covers all ledgers | 4.31, 3.61, 3.40 | 5.47, 3.28, 3.61 |

The first ledger waits for the proof of its segment's page checksums. The runs keep their size, measured on recorded public ledgers: 61.15, 78.96 and 47.33 bytes a transaction at protocols 19, 22 and 26, against 61.17, 79.01 and 47.34.

## Caches and shards

A store can serve a marked segment that the leader later finds foreign. Its peers then hold those ledgers in their caches, and no segment vouches for the entries of a shard.

| Option | Verdict |
|---|---|
| Clear the caches of the store that removes it, as before | Measured: 18 replies stayed wrong on the three stores |
| Tell every store to clear | A store that is down keeps its shard, and a read in flight refills a cache |
| A generation in the record, which keys every cache and shard | Chosen. A read takes its cache before it starts, so it cannot fill a later one |

The generation changes when the leader revokes a segment, and again once the store has removed it. It is odd in between, so that a later leader completes the change.
If the leader dies after its command and before the first commit, no generation changes. The up to 16 ledgers that a store keeps for its open streams are not keyed by it.
