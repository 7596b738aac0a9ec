# The worker's pipeline

A replay lease has four stages that overlap: prefetch, the engine, the segment writer, and uploads. Byte budgets lie
between them (`internal/worker/memory.go`). A segment is held in memory as far as its budget allows and otherwise in an
unlinked file, block by block, so a full disk delays a lease only when memory is full too.

All figures are from a worker with a fake coordinator and a fake store that does not sync, on a 32-core
machine with a load average of about 24 from other work.

## Prefetch window

Nearly empty history costs two round trips for each checkpoint and almost no CPU, so it needs a deep window. In dense
history, whatever is fetched beyond a later split is wasted mirror egress.

| Window, in checkpoints | 16,383 ledgers at 0.05 transactions each, emulated 40 ms latency, 3 alternating runs | Transactions files fetched for 32 needed, 100 transactions a ledger, lease halved early, 1 run |
|---|---|---|
| 8 | 2.69 to 2.78 s | 32 |
| 32 | 0.70 to 0.71 s | 37 |
| 256 | 0.23 to 0.28 s | 64 |
| **What the engine took in the last second**, plus 2, at most 256 | 0.52 to 0.53 s | 32 |

The adaptive window doubles with each round trip while latency is the limit, and settles at one second of work when
bandwidth or CPU is. Its distance from the fixed 256 is the ramp, about 0.3 s once per lease. A window bounded only by
bytes was not built: with a slow engine a few MiB are minutes of work, which a split then wastes.

A deep window can run into a sudden burst. Headers arrive first, so each transactions fetch reserves an estimate from the
growth of the fee pool. The checkpoint that the engine needs next skips the reservation, which rules out a deadlock.

## Memory

Peak anonymous memory of a worker process with a budget of 512 MiB, for 1,024 ledgers of 820 transactions on a chain of
600,000 accounts. One measured run each, at a load average of 25 to 55; each row includes the rows above it.

| Change | One chunk | CPU | Two chunks at once | CPU |
|---|---|---|---|---|
| Whole checkpoints in every stage | 666 MiB | 120 s | 881 MiB | 144 s |
| Engine calls of 2 MiB of input, meta dropped once written, smaller queues (not measured separately) | 492 MiB | 96 s | not measured | |
| Parsed transactions point into a reused copy | 444 MiB | 49 s | 593 MiB | 103 s |
| Dense chunks take turns by segment | 446 MiB | 54 s | 479 MiB | 65 s |

The CPU times fall as the live heap moves away from the collector's limit. The prefetcher was the first suspect for 130 MB
of transactions records, wrongly: 90 MB remained after the lease had ended. The engine reuses its parsed transactions,
and their unused fields kept the records of hundreds of ledgers alive. A follower beside two dense chunks was not measured.

## Follower

A poller buffers the network's ledgers independently of replay. Fetching them only after catching up from the mirrors
would never converge when the network's window is shorter than a checkpoint plus the mirrors' lag: the next ledger would
always have left the window first. A gap in the buffer is filled from the mirrors, anchored by the previous hash of the
ledger after it.

The poller asks for the next ledger directly, so a close costs one round trip. It polls every 20 ms from 90% of the
shortest recent close interval on, and every 200 ms otherwise. Measured over 40 ledgers of 100 transactions, closed every
0.5 s: from the close to the short segment's arrival at the store, 35 ms at the median and 52 ms at most. The store's
sync and the watermark are not included.

## Small budgets

With a budget of 128 MiB, a worker peaked at 168 MiB on a chain of 100 to 250 transactions a ledger and 6 million accounts. Heap profiles showed
parts that ignored the budget: up to 48 MiB of idle bucket buffers, and 1 MiB or more for each of 22 buckets that arrived at once.

| Change, each including the rows above (measured, 6 workers, loaded machine) | Peak, MiB |
|---|---|
| None | 168 |
| Idle buffers 1/16, arriving buckets 1/4, entry cache 1/32 and buckets in memory 1/128 of the budget | 134 |
| The collector's limit 32 MiB below the budget | 140, 128 |
