# Syncing from saturated mirrors

**Problem.** The pool's benchmark reached 1.1 times the floor, but it fetches only headers and transactions. The first full
run of `mirror-bound` (floor 215.7 s, 2,966 MB needed) was 3.6% done after 394 s, with 3.1 GB fetched. It starts with 507
buckets of 1.1 GB at once, so each connection gets 10 to 30 KB/s in bursts seconds apart. Status samples showed one mirror
full and four nearly idle for minutes.

## Changes

Measured, one run each, with emulated caps on a machine with a load average of 100 to 300. Each row adds to the one above.
Unrelated changes to the worker and scheduler landed between the rows.

| Change | Time | Bytes over needed |
|---|---|---|
| Start | Stopped at 500 s | 3.1 GB at 3.6% |
| 1. A live download keeps its claim in the shared bucket directory | Stopped at 500 s | 3.2 GB at 44% |
| 2. Buckets in pieces of 1 MiB from all mirrors | 316.8 s | 1.42 |
| 3. Rate samples from running transfers; races end early; a cap on idle time | 240.6 s | 1.08 |
| 4. Slow growth after 429 | 233.1 s | 1.04 |
| Rejected: no splits while the mirrors are saturated | 230.9 s | 1.05 |
| Final, the same pool as row 4, three runs | 227.6, 229.2, 232.5 s | 1.04, 1.03, 1.04 |

The three parts of change 3 were not measured separately. The gain of row 4 probably comes from the scheduler, which made 3
splits instead of 12 after its own changes.

**1.** A worker took another's download for stalled if the file had not grown for 3 s, and fetched it again. The pool already
handles slow mirrors, so the claim now expires only if its process is paused.

**2.** A whole bucket stays on the mirror that it was given before any speed was known, and leaving a slow mirror discarded
all its bytes. A piece is an ordinary fetch, with the same selection, hedging and failover. The price is that mirrors may
compress a bucket differently and that the hash does not say which piece was wrong:

- Only copies of equal size are mixed. One with another size costs one refused request.
- After a failure the file is fetched whole. Checksums of the pieces then identify the mirror, which supplies no more pieces
  to that process. A corrupt copy thus costs one extra download, as before.
- Read-ahead follows the pieces consumed in the last second, so it stays near one piece on saturated mirrors.

**3.** A log of every transfer showed up to 12 parallel copies of one piece. No transfer finished for 30 s, so every estimate
dated from the idle first second, every transfer looked 100 times too slow, and the budget's factor of four did nothing.
Running transfers now update the estimate. A race ends as soon as the rates can be compared, and each needless hedge
doubles that fetch's tolerance. Hedges are now cheap, so silence is always hedged after 2 s and three latencies.

**4.** With `Retry-After: 1`, a window that grew each round trip overshot within 40 ms and then slept for a second. It now drops
to the accepted count and grows by one in eight times `Retry-After`, twice as fast after each step. Without the header,
exponential backoff gave the next free slot to whichever process had waited least; the delay is now a sixteenth of the wait.

`go test -run xx -bench Pools -benchtime 1x ./internal/source/mirror`, single runs, before change 3 and after change 4:

| Case | Before | After |
|---|---|---|
| Saturated, depth 16: time over floor; bytes; slowest checkpoint | 3.32; 1.061; 32 s | 1.06; 1.006; 9.9 s, with p99 at 7.0 s of queueing |
| Saturated, depth 4: time over floor; bytes | 1.08; 1.039 | 1.10; 1.015 |
| Three pools, four slots, `Retry-After: 1`: time | 108.8 s | 7.0 s |
| Eight pools, four slots, no header: time; slowest checkpoint | 9.0 s; 8.4 s | 8.5 s; 1.1 s |

These were measured before the growth interval was made to halve.

## Cost on fast mirrors

Three snapshots of `standard`, with the versions before change 2 and after change 4 running side by side, loaded in 4.3, 5.6,
2.4 and 3.1 s before and in 4.3, 5.7, 3.3 and 2.9 s after. Three earlier runs in turn under changing load were slower after (6.1 s, 6.4 s, and
one without a result; 3.0 to 5.0 s before). A piece that lands on the 10 Mbit/s mirror delays its bucket by about 0.9 s.
`small` without process faults took 2.2 to 4.6 s before and 2.1 to 2.8 s after.

## Rejected and not tried

- **No splits while a sixth of the workers wait for mirrors** (commit f81f1a1, removed in d5e7cb9). A split adds a snapshot and
  no bandwidth, but the rule gained nothing beyond noise, and that run even had more splits.
- **Deeper prefetch while a snapshot loads** was not needed: the mirrors stay full.
- **Fewer workers** would beat the floor, since eight could consume all that these mirrors deliver and need about a quarter of the
  snapshots (projected). The scheduler would have to know the mirrors' capacity before it cuts the chunks.
