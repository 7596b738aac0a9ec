# Replies without a grant

**Problem.** A reply kept its memory grant while its client read. To keep slow clients from stopping the others, the budget had growth queues,
protected grants, preemption, spills to temporary files and aborts ([the earlier design](query-admission.md)). A slow client
was still aborted when the disk had no space.

## Options

| Option | Result |
|---|---|
| Keep large replies in files | That was the spill. A full or blocked disk must not cost a reply |
| Release the grant and keep the encoded reply | A page of history may have 16 MiB of XDR, so 2,000 clients have no bound |
| Shorten pages for slow clients | Balances and ledgers have no cursor, and the fault scenarios refuse short pages |
| **Free everything, and compute the next part again** | Chosen. A slow client costs CPU in place of memory |

An *attempt* writes under a grant. When the client is a page behind, its writes fail and it returns. The next attempt starts at the last resume
point: a ledger of a stream or of a CSV statement, an item of an RPC page, or an offset in a file. Other replies start again from the top. The writer
discards the bytes that it has and compares their checksum, so two attempts are never mixed. The watermark and the point at which a page ran out of
time are recorded and replayed; all else is immutable. A request that outgrows its estimate uses the same path, so no holder of a grant waits.

An attempt does wait for its client for a moment: as long as it took to reach its first new byte, from 5 ms to 1 s. That bounds the cost of
either choice by twice that of the other. Without it, each hiccup of a fast client would repeat a query of seconds.

The first version sent each page from a goroutine, with a timer. The copy, the checksum and the handoff cost 35% more CPU for `/v1/meta` and
`/v1/ledgers`. Now the connection keeps what the socket does not take by a deadline (`endpoint.Backlog`), below TLS, and stitched data has no checksum.

## What stays

- One request may run outside the capacity. A plain FIFO semaphore makes lookups wait behind 64 MiB derivations, and gives a request for a huge
  ledger no turn while any stream runs.
- A bucket that is merged while it is sent, and the audit report, cannot be resumed. They have a budget of their own.
- A body above 256 KiB holds a grant of the body budget for at most its read timeout. Stalled senders can make other such bodies wait and get 503.
- A backend failure in a later attempt aborts the reply, as it always did for streams.

## Measured

One store with `query_memory_mb` 512, on 63 ledgers of 1,000 transactions, with its clients on 11 cores of a machine with a load of 100 to 200.
2,000 clients read 20 kB/s for 30 s, while a probe asked for ledgers. The store had about 265 MiB of anonymous memory before them. One run each.

| Slow clients read | Build | Anonymous memory | 503; aborted | Store's CPU | Probe: replies in 10 s, median |
|---|---|---|---|---|---|
| `/v1/ledgers/N`, 2 MB | before | 601 MiB | 633; 593 | 8.6 s | 990, 3 ms |
| | after | 718 MiB | 0; 0 | 3.9 s | 1,048, 6 ms |
| `getLedgers`, 20 MB | before | 623 MiB | 0; 791 | 15.9 s | 3, 6,242 ms |
| | after | 731 MiB | 0; 0 | 3.8 s | 884, 8 ms |

That is 235 KiB for each client. The old build used less because it served fewer, and had up to 2 GiB on the disk.

Four fast clients, alternately on both builds, three times 1.5 s each. Throughput varied threefold with the machine's load, so this is the store's CPU time for one reply, in ms.

| Request | Before | After |
|---|---|---|
| An account | 2.8 to 3.1 | 2.6 to 2.9 |
| A ledger | 1.3 to 1.5 | 1.3 to 1.7 |
| `/v1/meta`, 90 MB | 32 to 34 | 28 to 35 |
| `getLedgers` | 5.1 to 5.4 | 4.9 to 6.4 |
| `getTransactions` | 1.2 to 1.9 | 1.4 to 1.8 |
| 200 transactions of history | 5.7 to 5.8; in six more runs 4.3 to 6.5 | 6.8 to 7.5; then 4.6 to 8.4 |
| A CSV statement | 245 to 306 | 298 to 343 |

## Tests of the deleted mechanisms

| Deleted test | Its fault is now injected by |
|---|---|
| `TestPausedDownloadFreesItsMemoryAndFinishes` | `TestPausedDownloadsThatDoNotFitTogetherAllFinish`, and `TestHandlerWritesWithoutWaitingForAPausedClient` for sockets with and without TLS |
| `TestPausedDownloadWithoutDiskSpaceStillFreesItsMemory` | The same, and `limits/slow_readers_without_disk_space.py`. Now every download must finish, not one of two |
| `TestOnlyTheNewestSlowReadersAreAbortedAndOnlyUnderPressure`, `TestOversizedSlowReaderIsAbortedOnceAnotherRequestNeedsItsMemory` | The same, and `TestSlowClientGetsTheSameReplyAndHoldsNoGrant`: others get the memory, and nobody is aborted |
| `TestOversizedReaderThatKeepsReadingIsNotPreempted`, `TestOversizedDownloadsThatRetryFinishAtAnyRate` | `TestPausedDownloadsThatDoNotFitTogetherAllFinish`, `limits/statements_abort_each_other.py` and `limits/steady_downloads_abort_each_other.py` |
| `TestSlowReadersLoseTheMemoryOfTheirBodies` | `TestSlowReadersHoldNoGrantForTheirBodies`, with 140 readers for 45 |
| The test of a temporary file on a blocked disk | `limits/blocked_spill_stops_queries.py` and `limits/blocked_spill_hangs_uploads.py`, unchanged. Queries write no file |

`TestLargeRPCBodiesAreReadWithinABudgetThatSmallOnesBypass` has new numbers, since 256 KiB of a body need no grant, where 2 KiB did: at most 129
of 200 stalled bodies pass that size. `TestGrowingRequestsExceedTheCapacityOneAtATimeAndAllFinish` releases and acquires where it waited to grow.
