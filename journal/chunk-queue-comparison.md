# Against a queue of equal chunks

## Problem

The usual method cuts history into 1,500 equal chunks, replays each from a cold snapshot, and merges the parts by
copying. The goal was to be at least twice as fast, with the same engine and the method's chunk count tuned.

## Making it fair

`go run ./bench --compare queue` shares the engine, the segment writer, the index and the mirror pool with ledgersync,
and has the same process count, threads and collector setting. Each open choice went to the queue:

- The newest chunks, which are the largest, start first.
- Processes and connections outlive a chunk. Only buckets and caches are cold.
- Fetching, replay and writing overlap, and checkpoints close in groups.
- Parts go to local files without TLS or fsync. The merge appends them to one file, feeds the index, and syncs once.

The merged content digest must equal that of the sync in the same round.

## Measurements

Commit f7a4aab, the standard chain, 30 workers, its six mirrors without faults, a quiet 32-core machine. Seconds of each round.

| Method | Replay | Merge | Core-seconds | Mirror GB |
|---|---|---|---|---|
| `sync`, to durable and queryable | 26.8, 22.4, 24.7 | none | 750, 636, 667 | 3.0 |
| 1,500 chunks | 79.2, 82.8, 84.6 | 11.8, 13.7, 12.9 | 1,342, 1,442, 1,432 | 47.7 |
| 480 chunks | 33.3 | 12.6 | 794 | 16.5 |
| 160 chunks | 22.9 | 12.8 | 672 | 6.7 |
| 60 chunks | 20.2, 22.6, 21.5 | 13.0, 13.8, 16.6 | 564, 620, 592 | 3.7 |

The first round chose the count for the other two. Fewer than 60 chunks were not tried.

## Result

The gain is 3.95 against 1,500 chunks and 1.55 against 60, so **the goal is missed for the tuned queue**. Its replay alone
is 13% faster than a whole sync, and all of the remaining gain is the absent merge.

The wrong guess was that few equal chunks must finish unevenly. The heaviest of 60 holds about two workers' shares of the
transactions, but each worker has four threads, and signatures and compression spread over the cores that finished
workers leave idle. A snapshot of this chain is also only some tens of megabytes. Neither holds for one-core workers on
separate machines with 12 GB snapshots, and that case was not measured.

The sync uses about 75 core-seconds more than the tuned queue with its merge. It also encrypts every segment, receives it
in another process, syncs it, and runs a catalog; their shares were not measured separately. Twice the tuned queue's speed
would be 18 s, or at most 580 core-seconds with no idle core.
