# Proving meta without a whole snapshot

[How a chunk starts](../docs/snapshots.md#ledgers-that-are-closed-from-meta) describes the design. Figures are measured on a shared, overloaded machine unless labelled otherwise, so only their ratios mean much.

## The problem

From protocol 20, 42% of the public network's transactions, each chunk loaded all levels of two bucket lists. For classic ledgers that had taken [half of the time](deep-levels.md).
Meta names every key that it changes, so the lookups were easy. Three things read the deep levels without a key.

| Reader | Options | Choice |
|---|---|---|
| The eviction scan, 100 to 500 kB of one bucket in each ledger | Send those bytes: 1.6 to 8 TB over 16M ledgers (projected). Guess the iterator and let the header hash select it: about 30 guesses a ledger, but up to 125,000 at the end of a bucket or at the limit on evictions, and it proves neither that the scan reaches an evicted entry nor the outdated value that protocol 23 archives. Send the sizes of the records, and the evicted records by key | The last, at about one byte a record |
| The sum of all bucket sizes, every 64 ledgers of protocols 20 to 22 | Load every deep `curr`, which lookups otherwise avoid. Or search the 30 samples that the meta's mean allows, as protocol 23 requires anyway | The search, starting with the previous deep size. If it fails, the loads decide, so a source without the mean still works |
| A bucket's version, since the scan skips old ones | Load it, or read the header of its newest ledger | The header. The old buckets are the largest |

## Found on the way

- **A tag cannot name contract data.** All entries of one contract share its prefix, and a store visits a whole prefix for each selector. Those keys were sent whole and found by bisection, until [a hash index](contract-lookups.md) replaced that.
- **Each candidate sample repeated the ledger's spills,** and on a shallow list the merge of its overlay. The spills now run once.
- **Asking only for remote entries.** A STATE has its `lastModifiedLedgerSeq`, which says whether the worker's levels have it. A lie costs one miss.
- **Blame.** A rejected copy is still held against its lake, since a store's answer has checksums. But no halt and no trusted state may rest on one, so if no copy is proven, the chunk repeats the ledger on a whole snapshot.
- **Fallbacks without a fault had two causes.** With one trusted hash, chunks started once nine tenths of the chain were anchored, without the anchors of their deep buckets; they now wait for the walks below them.
  And on a short chain, such as 50,000 ledgers with protocol 12 from ledger 20,000, a merge with shadows is pending until after the tip. No header covers its output, so that one remains.
- **A mutex held across a request** stopped the simulator's clock.

## Large snaps

On 175 workers, half of the chunks closed their first ledger after 32 s, and those after one ledger waited 125 s for a snap of level 8 on a slow store. Such a snap's four inputs hold the same changes, so they now answer until it has loaded.
They are asked only once all smaller buckets are ready: on the public network the `curr` of level 10 takes longest, and the inputs would only compete with it. This was not timed on separate machines.

## The cost of a transaction

601,010 transactions of protocols 20 to 26, 35% of them contract calls, on three one-core workers and one store, with one ledger an object. Three alternating runs.

| Core-µs a transaction | Workers | Store |
|---|---|---|
| ad0d03ff | 59, 68, 61 | 2.8, 3.7, 2.8 |
| Now, with `remote_level` 5 | 66, 71, 70 | 6.5, 5.8, 7.0 |

The goal of 45 µs is missed. The profile is flat:

| Part of a worker | Share | Note |
|---|---|---|
| The segment writer | 34% | Its codec, 21%, is new since ad0d03ff |
| Checking effects | 21% | Over half is the SDK's decoding of envelopes and results. Decoding only the fee fields of failed and contract transactions would save about 7% (projected); not built |
| Applying changes, and the bucket lists | 14% | |
| Reading the lake | 7% | |
| Checking final entries | 6% | Now without maps of its own |
| Parsing, for the proof and for the lookahead | 6% | Contract data and TTLs are now measured without the SDK. The two changes together saved 5% in one pair of runs |

## One ledger an object

A worker had 64 requests in flight to a lake, which is 1,280 ledgers a second at 50 ms. It now has 256. One worker synced 30,015 nearly empty ledgers in 7.2 to 7.7 s, of which it computed for 5.5 to 6.5;
ad0d03ff took 25.5 to 25.8 s. Without latency it took 6.6 s. A first run took 16 s, while tests shared its cores.

The higher limit broke the choice between lakes. A fast one answered each request later under the load, so it no longer looked four times faster than a slow one with four connections, which then kept whole checkpoints:
a sync took 14 to 25 s in three runs. The comparison now counts the round trips of a checkpoint, and it took 6 to 9 s in seven.

Contract fees made the estimate of a checkpoint's size hundreds of times too large, which left one checkpoint in flight. The estimate is now scaled by the error of the last one. That was not timed by itself.

Building the meta of an empty ledger from its header would need no request. It was not built: evictions would each cost a failed attempt and a serial request, and the public network has no empty ledgers from protocol 20.

## A budget of 128 MiB

At 600 transactions a ledger, a worker took 177 to 220 MiB. Each cause was found in heap profiles.

| Cause | Size | Change |
|---|---|---|
| 64 objects were decompressed at once | 125 MiB | One for each core; the others wait compressed, and the budget bounds them |
| The first checkpoint was admitted without a reservation, so the second took the budget | 25 MiB | Large ones reserve in order |
| The parser's reused arrays kept earlier ledgers | 10 to 39 MiB | They are cleared |
| Closed ledgers stayed until the end of their checkpoint | Up to 25 MiB | They are dropped |
| The next fetch began while the writer held a checkpoint | 35 MiB | An oversized checkpoint waits |
| Each reused transaction kept the longest array of operations that it had seen | 26 MiB, with `replay` | Long arrays are replaced |

The peak was then 109 to 120 MiB in four runs. The writer's checkpoint is half of it.

## What remains

A chunk whose iterator is in a bucket of level 8 or 9 waits for that one load, 10 to 20 s a gigabyte. It could guess the iterator meanwhile and check the scan before its first upload.
