# Splitting a slow chunk, or running a speculative copy

## Problem

Estimates are wrong and workers differ in speed, so some chunks finish late. An idle worker can take the tail of such a
chunk, or run a copy of its remainder and let the first to finish win.

## The other side

Commit c0215de adds copies behind `EXPERIMENT_SPECULATE`, and 4c6c8e5 removes them. The first cut is the same. An idle
worker then copies the rest of the lease that would finish last, from its next segment, if an average worker could
overtake it. A lease has at most one copy, and the slower of the two is cancelled when the range is committed.

## Measurements

`bench/experiments/run.sh` of c0215de: real processes, 30 workers, a quiet 32-core machine, three alternating rounds, equal
content digests. Median (range). The chains are those of [segment-size.md](segment-size.md). That commit had a faster
DEFLATE than today's, on both sides.

| Case | Split: seconds | Core-seconds | Copy: seconds | Core-seconds |
|---|---|---|---|---|
| Ramp | 6.8 (6.1-7.4) | 173 | 7.1 (6.5-7.5) | 177 |
| Ramp, two workers' engines four times slower (emulated) | 6.4 (6.1-8.1) | 164 | 7.1 (7.0-8.9) | 161 |
| Burst | 9.8 (9.5-11.1) | 252 | 11.9 (11.3-12.2) | 300 |

The machine became faster from round to round, so the ranges overlap on the ramp, but splitting won all nine pairs. On the
burst, copies also fetched 14% more from the mirrors.

## Choice

Split. A copy helps only if the worker is slow, whereas a split also helps if the range is heavy, and it repeats no work.
A copy remains for a lease without activity: its worker may not receive the message that shortens it, so its range is
leased again and whichever lease is ahead keeps it.
