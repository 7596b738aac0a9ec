# Admitting queries by bytes

Spills, aborts and waiting growth were replaced by [replies without a grant](paged-replies.md).

**Problem.** At 1,000 transactions a ledger, ordinary clients exhausted a store: 16 clients paging history took it to 4.7 GiB,
2,000 slow readers of `/v1/ledgers` to 7.5 GiB, 200 slow readers of `getLedgers` held every page slot, and 1,100 idle connections
took the descriptors that the sync needed. Five semaphores counted requests, and a request's memory varies a thousandfold.

The history case was not a missing limit. Each listed transaction was a slice of its ledger, so a page of 300 KB kept 200 ledgers alive.

## Options

| Option | Why not, or what it costs |
|---|---|
| Spool slow replies to disk | Needs free disk to answer, and a full disk must not stop queries |
| Charge each ledger when it is read | A request that holds bytes and waits for more can deadlock with others |
| Shorten pages under pressure | Fast clients get pages of one item because of slow ones |
| **One charge at admission, lowered to the real size while sending** | The charge is an estimate: a count of ledgers times the largest ledger read so far |

Only the last was built. Two rules keep it fair. A request is admitted only if as much again stays free, so downloads cannot
lock out lookups. While requests wait, slowly read replies keep half of the budget and the newest beyond it are aborted. Aborting the
oldest instead would let no slow reader ever finish.

RPC pages are written item by item. At first an error after the first item only ended the page, with a valid cursor. The fault scenarios
`deleted-segment` and `one-way-store` refused those short pages, so an error is now an RPC error until 128 KiB are sent, and then aborts the reply.
`TCP_NOTSENT_LOWAT` bounds the kernel's share, which a cgroup also counts.

## Measured

One store with a budget of 1 GiB and the default cache, 1,000 ledgers of 1,000 transactions, 15 s a case in this order, on a machine with a load of
120. A probe asked for two ledgers ten times a second and never failed.

| Clients | Peak resident memory so far | Probe: median, slowest |
|---|---|---|
| None | 0.6 GB | |
| 64 paging history with `limit=200` | 1.7 GB | 281 ms, 723 ms |
| 2,000 reading `/v1/ledgers` at 20 KB/s | 3.9 GB | 18 ms, 715 ms |
| 200 reading `getLedgers` at 1 Mbit/s | 3.9 GB | 15 ms, 119 ms |
| 1,100 idle, under a limit of 1,024 descriptors (another store, whose watermark went on) | | 16 ms, 192 ms |

## Garbage, and estimates that were too low

A store still took far more than `cache_mb` and `query_memory_mb`. Traces of the collector showed that the live heap was mostly within them, and that
`GOGC=100` doubled it. Reading the code showed three charges that were too low: a page of transactions had none, a request kept the estimate of its
arrival although it went on to larger ledgers, and parallel reads outlived their request.

| Change | Alternative |
|---|---|
| A memory limit that is set after each collection, a quarter above the budgets or the live heap | A fixed limit makes the collector run continuously once other data exceeds it, which would slow uploads. A lower `GOGC` costs CPU for a small heap too |
| A request waits before it outgrows its charge. One at a time may exceed the budget, which answers the deadlock of the table above | Charging each route its largest reply so far would let one large page serialize all later ones |
| `/v1/ledgers/N` is encoded while it is sent | |

1,023 ledgers of 1,000 transactions; one store, with its clients on 3 cores of a loaded machine; one run each.

| Clients | `query_memory_mb` | Peak resident, before | After |
|---|---|---|---|
| 2,000 reading `/v1/ledgers` at 20 KB/s, for 12 s | 512 | 2.3 GB | 1.3 GB |
| The same, for 40 s | 4,096 | 8.4 GB | 4.7 GB |
| 2,000 reading `getLedgers` at 20 KB/s | 4,096 | 3.5 GB | 3.6 GB |
| 500 reading transaction files at 20 KB/s | 512 | 1.4 GB | 1.3 GB |
| 64 paging history | 512 | 1.4 GB | 1.3 GB |

The reported 3.5 GB for history clients did not occur on 3 cores, so the waiting is shown only by its test. Eight fast clients of `/v1/ledgers` got 4,992
replies in 6 s, against 2,414.

A second attempt used `large-commit`, with 600 transactions a ledger, on 5 cores, with `query_memory_mb = 512`. 64, 1,000 and 2,000 slow clients paged an account that is in most transactions, and 256 a rarer one, with
`limit=200`. The peak resident memory was 1.4 and 1.6 GB, with mapped files. Under the defaults, 2,000 slow readers of `/v1/ledgers` held 4.3 GB, against a heap limit of about 6 GB.

## Refusing overload

The budget bounds memory, not time: at four times its capacity a store queued requests until they timed out.

| Option | Why not, or what it costs |
|---|---|
| A timeout in the queue | Refuses a few clients on a slow machine, and sees no queue that forms at a disk or a peer |
| A fixed number of requests | Right for one cost of a request only |
| The scheduler's delay | Sees only this processor, and a sync would raise it |
| **As many requests as have finished in the last 100 ms** | Needs a minimum, which then sets the latency of very costly requests and the throughput over slow links |

Only the last was built. Its first version refused a third of 100 downloads that started at one instant on an idle store, so a burst now has 50 ms.

One store on one core, with lookups and past balances arriving at four times the rate that 32 clients reached just before. Three runs of 6 s each, on a loaded machine:

| Version | Capacity | Answers a second | p99 of answers, ms | p99 of refusals, ms | Timeouts |
|---|---|---|---|---|---|
| ad0d03ff | 1,571; 1,676; 1,885 | 1,216; 1,380; 1,338 | 13,559; 13,459; 15,214 | Over 10,000 | 13,270 to 17,600 |
| A window of 200 ms | 1,891; 1,999; 1,850 | 1,819; 2,045; 2,123 | 696; 618; 512 | 74; 41; 79 | 0 |
| A window of 100 ms, and a yield after admission | 1,377; 2,194; 1,391 | 2,650; 2,092; 1,730 | 352; 604; 689 | 31; 30; 54 | 0 |

Other jobs lowered two capacities of the last row, so those runs had about 2.5 times the true capacity. While other jobs shared its cores, the middle row had a p99 of 1.1 to 8.9 s, with timeouts in one run.
The likely cause is that requests waited for the processor before they reached the limiter. The yield lets them reach it first; it was not measured apart from the window, nor under that disturbance.

A request that waited for the voters kept its memory, which probably explains why past balances slowed down while the leader was paused. It now releases its memory after 25 ms, and waits for it again afterwards.

## The rule in full

A store admits as many requests of a class as it has finished in the last 100 ms, and at least 64 and 16 for each core. It refuses further ones only after a burst of 50 ms.
A request that has waited 25 ms for the voters does not count, and holds no memory. A request reads only as many ledgers at once as fit in a quarter of `query_memory_mb`, and at least one.
A page of past state ends after 5 s only once its first batch is read.
