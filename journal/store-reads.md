# Reading the whole cluster from one store

Figures are measured on a shared 32-core AMD EPYC virtual machine.

## Problem

"Not found" is an answer only if every segment up to the watermark was searched. With two replicas, one store may be
killed, paused or cut off at any time, and no data query may fail or wait for it.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Ask the coordinator who holds a segment | Data reads would need a quorum, and its view lags a disk that has just lost a file |
| Exchange holdings in the background and trust them | A miss would be proven by a set that the peer's index may no longer cover |
| Wait for every connected store | A paused store counts as connected for seconds |
| Each reply names the coverage of the index snapshot that produced it | Chosen |

The version of a coverage is a hash of its content, so it survives restarts and replaced stores, and the ranges travel
only when the caller has another version. The same cached coverage is the routing hint for reads by ledger. A wrong hint
costs one round of asking all peers, so there is no background exchange.

A search for the first `n` hits needs coverage only up to the `n`-th merged hit. A past balance is therefore often answered
by the local index alone, and stays available while an older range is being repaired.

## Cost of the proof

With 16 stores and 48M ledgers, each store's coverage is about 20,000 separate ranges, too many to merge for every
lookup. Each coverage therefore has one bit per aligned range, and only ranges without a bit fall back to a binary search.
A complete proof over 187,500 segments and 16 stores takes 0.15 ms (`-bench FindGap`).

## With a store down

`go test ./internal/store -run '^$' -bench FindTransaction`: three stores in one process on an in-memory file system, two
replicas, 767 ledgers of up to 100 transactions, uniform keys, 16 clients on one store, one run of 2 s, every answer checked. The data fits
the ledger cache, so this measures the fan-out and not the disk.

| One peer is | Lookups/s | p99 |
|---|---|---|
| Healthy | 33,200 | 2.5 ms |
| Killed | 24,000 | 3.4 ms |
| Paused | 28,000 | 3.2 ms |

Peer calls use HTTP/2, since abandoning an HTTP/1.1 request closes its TLS connection. Connections per peer are capped at
four, because Go keeps dialing after a request is cancelled and a paused peer would collect one socket per query.

## Archive files

Proxying one HTTP stream would need its own resume and failover. Reading 1 MiB chunks through the same hedged call as
ledgers gets both without new code. The chunks are sequential, so a file from a peer moves at most 1 MiB per round trip.

## The watermark

Sharing a leader call that is already in flight is the obvious optimization and is wrong: its reply may predate a
watermark that the caller has seen on another store. Callers join the next call instead, which costs at most one more round trip.

## The wait for a peer's snapshot file

A store waited 250 ms for peers that might hold a snapshot file, and then answered "not found", which sends the worker to
the mirrors. `TestEveryStoreSuppliesSnapshotsOfUnstitchedSegments` failed once on a loaded machine, probably for this
reason; the cause was not confirmed. The store now waits 1 s, and the test is unchanged. The cost is a longer wait for an
absent file while a peer is paused. The effect on mirror bytes was not measured.

## A mark that arrives during a miss

`TestReadsContinueWhileSegmentsAreSuperseded` failed once in a run of all tests, and in none of 205 runs by itself. The cause is inferred from the code and the error: a read that waits for a mark decides whether to
go on after it has missed, and the mark can arrive between the two. It then gave up just as the segment became readable. It now tries once more. `TestReadSucceedsIfTheMarkArrivesDuringAnyMiss` forces that order in the retry loop, and fails without the change.
