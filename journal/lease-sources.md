# Every lease uses every source

## Problem

Seven known issues had one form: a source had the ledgers, and the code path did not ask it. A chunk never asked the endpoint, a follower never asked the node's own stores, and a clone source was asked
only after the mirrors had failed for a whole `transient_timeout`, or the mirrors only after a hanging backup had timed out.

## Design

`readSources` in the worker takes an ordered list of sources for one part, and returns the first verified copy. It asks the next source when the last has failed, or when the *lease* has made no
progress for 2 s. A source that has failed is asked again while another is awaited. Headers, content, state files and the repair reads all go through it, and so do [probes](probe-rounds.md).

| Role | Sources | A failure |
|---|---|---|
| Mirrors | The pool, or the meta sources | Is the pool's own, after its retries |
| Required | A clone source that has the ledgers, or has not said | Is reported, and if transient is retried until `transient_timeout` |
| Optional | The stores and the endpoint; a clone source that ends earlier | Is neither reported nor waited out |

The stores and the endpoint are one source, since each may have only a part of a checkpoint. They supply headers and transactions. Meta keeps its own path, which prefers the stitched copy.

## Options

| Option | Verdict |
|---|---|
| A short transient timeout for the mirrors, in a loop with the others | Rejected: it changes how every node with a network treats a throttled mirror |
| Hedge when one *fetch* is silent | Rejected: on saturated mirrors most prefetches wait in the queue, and all workers would turn to the endpoint |
| Skip the delay while every mirror has consecutive failures | Built and removed. A backup beside the dead mirror answers 404, and a hanging mirror is cancelled before it fails. Catching up 1,000 ledgers took 52 s |
| Skip it for 20 s after another source has outrun silent mirrors | Chosen. The same catch-up took 4 s (measured, one run each) |
| Report the endpoint's transient failures | Rejected: a file that is not published yet would count as an outage |
| Hedge a clone source below `--content-digest` | Rejected for meta: a slow source would lose to a lake whose meta has another digest |

Headers from the stores or the endpoint do not raise the verified checkpoint, which means that a *mirror* has published it.

Two smaller causes had hidden behind these. A follower asked for the whole checkpoint of its highest ledger, where a source may end. And if the endpoint's window starts in a source's last checkpoint,
no single source has the headers that link them, so the monitor now anchors the source's last ledger. A follower whose walk fails also replays up to the highest anchor below that file.

A second reader found four more paths, each now with a test:

| Path | Effect |
|---|---|
| One failed or outrun read puts a clone source after the lakes, whose meta was not compared with the source's digests | A halt as `other_digest`, for good |
| A snapshot's meta was asked only of the clone sources, although the engine needs none if there is an endpoint | Every snapshot was bad while the source was down |
| A worker never forgot where the endpoint's window had started | A halt although the URL led to a longer window by then. A probe now asks again |
| Only a whole page of the endpoint counted as progress | A halt if a page took over 6 s. Each 64 KiB now counts. An endpoint whose first byte takes that long is still given up |

## Cost

A catch-up from the endpoint downloads each ledger's meta up to three times: for the walk, the headers and the transactions.

## Second pass

| Fault | Change | Test |
|---|---|---|
| An endpoint whose first byte took over 6 s was given up | A read of history has the long stall timeout, 60 s, and a lease awaits the first answer of an optional source. A probe still gives up after 6 s, so a hung endpoint delays a halt by a minute and not by `transient_timeout` | `TestHistoryIsReadFromAnEndpointWithALateFirstByte`, `TestSourcesAreAskedInOrderUntilOneHasACopy` |
| Beside any source that answered after 6 s, the sync never advanced if a worker was idle. Each lease got a copy, and was cancelled for it when its own answer arrived | Only a lease that is further ahead displaces another | `late-mirror.json`. With 600 ledgers it had no progress in 90 s, and now syncs in 38 s (virtual time) |
| `other_digest`, since no source had given digests | While a source has not answered, the network's meta is refused up to the digest. The halt then names that source, and ends by itself. A source's definite answer lifts the refusal, and a lake is still used, since the operator has configured it as a source of meta | `TestNetworkMetaIsNotUsedBelowTheContentDigestUntilACloneSourceHasAnswered` |
| `other_digest`, since the engine fetched meta after the input was checked | Such ledgers are withheld until their digest, as stitched ones are | `TestMetaThatTheEngineFetchesMustMatchTheDigestsOfACloneSource` |

A timeout that adapts to the endpoint's latency was rejected by reading: the follower's quick requests for new ledgers would reset it.

The scheduler no longer knows what a lease was told about clone sources. The leader calls `RetryBlocks` when any source changes, and no lease or round that began earlier confirms a block. A new mirror thus also
ends a halt until it has been tried. The table of `TestFailureWithOutdatedCloneInputIsRetriedOnce` moved to `TestOnlyInputThatCanPassTheNextLedgerCountsAsAChangeOfSources`. One case changed: a source that reaches
the follower's aligned range but not the failed checkpoint now costs one retry.

## Third pass: every combination, with real processes

A model that had written none of this ran `sync` on two chains of 1,023 ledgers, one with contracts, in about 120 combinations. One source had a needed file, or none, and each other one was absent, silent or answered 503.
The sources were a mirror, a lake, an endpoint, a node, a backup and the node's own stores. Each time is measured once, on three shared cores, with a `transient_timeout` T of 60 s unless it says otherwise.

| Fault | Before | Change | After |
|---|---|---|---|
| Only a lake has the ledgers of a header or transactions file | A halt | Each meta source is an optional source, after the stores and the network. Ledger 1 is computed | Synced |
| A clone source is silent | The pool preferred it for header files even when it was demoted. Each cost a hedge delay, which those waits raised to 10 s and more. With two such sources a halt outlasted its repair by 46 s, and once by over 60 s | Demotion outweighs the preference | The halt ends after 0.5 s |
| Several silent sources precede the one that has the ledgers | Only the delay after the mirrors was skipped, so each other source cost every read 2 s. Not synced after 50 s | The worker remembers which source has outrun one, and asks it beside the mirrors | 34 s |
| The lake is silent for ledgers that are stitched | A chunk that extends a short segment waited T at each such checkpoint. No progress in 70 s, at T = 20 s | The stores are asked first. The lake then has 10 s, since status reports a difference between the two copies. A first version skipped it, and `TestFirstStitchedCopyStaysWhenSourcesDiffer` failed | 40 to 50 s; 9 s in that first version |
| A mirror is silent for one file | The halt came at T + 41 to 46 s, against promise 5. T counted from the end of the first stall, and the last attempt could last 30 s | T counts from the start of the silence, and a later attempt has 10 s | T + 16 to 22 s |
| The lake fails in the checkpoint of the upgrade to protocol 20 | The read of the input discarded the failure, and the engine waited again: 145 s with 503, 200 s with silence | The read reports a transient failure. The classic ledgers of that checkpoint then wait too | 61 s, and 98 s before the change above |

Every halt named a file that no source had, and ended by itself. No status named a healthy worker or source.

A lake is a source of its own, and not one of a pool, because a reader without anchors can reject a copy only after it has seen all of it. A lake of another chain would otherwise be chosen again.
A worker reads at most two checkpoints at once from each, since their meta is several times the size of the files that it replaces. A silent lake now delays a halt at a missing file by T, since it may have the ledgers.

These remain:

| Remainder | Why |
|---|---|
| A new node waits for a silent source: 9 s for an endpoint, 18 s for a clone source, 31 s for all of them beside a good mirror | `sync` checks each for 3 s, and the leader gives a clone source 10 s, since a clone saves far more. The search for the passphrase no longer asks a silent endpoint twice |
| The search for the passphrase asks no lake | It matters only if the mirrors lack the header files of both the lowest and the highest trusted hash. `--network-passphrase` avoids it |

`restored_meta_source_waits_a_minute.py` needs a halt at a header file beside a lake. Its lake now lacks that batch too.

## What remains of the design, and why

| Remainder | What was considered, by reading |
|---|---|
| The leader polls clone sources only when they seem needed, hence `awaitsCloneSources` | Every lease could have every source. If they are required, a source that was shut down after the clone delays each halt by `transient_timeout` and is named in it. If they are optional, one 503 makes `sync` exit with "needs a meta source" |
| `followerNext` | A follower walks down from the tip, so it fails far above the last ledger that can be anchored. Deciding the boundary at the failure needs the same test of who owns the range, and is stale once the tip moves |
| `isNetworkBehind` | Without it, a follower beside a dead endpoint counts as stalled, and every worker loads a snapshot to copy it |
| A follower has its own catch-up and `waitForPublication` | Otherwise it fails, and reloads, every 5 s until a mirror publishes |
| A clone is its own kind of lease | It runs three to a core, in the order of its largest buckets, and needs no snapshot. As a path inside a chunk it would lose that order, which sets its time |
| The leader of a new node may lack an identity | It must report why the passphrase is unknown, accept `mirror add`, and hear the stores that have found segments. A stage before the leader would need its own status, sessions and settings |
| Buckets, results and pending merges do not go through `readSources`, and the cap on the endpoint is for each worker | Not attempted |

## Limits and timeouts of the other sources

A source that answers while an earlier one is silent is asked at once for the next 20 s. Each worker reads at most two checkpoints at once from the network, and two from each meta source.
The network may take 60 s for its first byte, but a failure of it or of the stores is not waited out.
