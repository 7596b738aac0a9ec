# Segment size

## Problem

A segment is the unit of storage, of a split, and of the work that a crash loses. Each costs a file, an upload, a sync and
a receipt. Load is uneven, so a fixed ledger count gives tiny segments in empty history and large ones in a burst.

## Options

64, 256 and 1,024 ledgers, and boundaries derived from the headers: a segment ends at the first checkpoint where the fee
pool shows 4,096 operations, or at 4,096 ledgers. Commit c0215de adds the last behind `EXPERIMENT_BOUNDARIES`, and 4c6c8e5
removes it. Its boundaries were computed before the timed run, so its figures leave out reading every header first.

## Measurements

`bench/experiments/run.sh` of c0215de: 30 workers, five mirrors, no faults, a quiet 32-core machine, three alternating
rounds, equal content digests. Median (range). That commit had a faster DEFLATE than today's, on every side.

- Burst: 1,024,000 ledgers and 4.9M transactions, 83% of them in 2% of the ledgers.
- Ramp: 512,000 ledgers and 2.8M transactions, rising from 0 to 14 a ledger.

| Segments | Burst: count | Seconds | Core-seconds | Peak worker MB | Ramp: count | Seconds | Core-seconds |
|---|---|---|---|---|---|---|---|
| 64 | 16,000 | 10.0 (9.9-12.0) | 262 | 971 | 8,000 | 7.5 (6.6-11.3) | 185 |
| 256 | 4,000 | 9.8 (9.5-11.1) | 252 | 1,104 | 2,000 | 6.8 (6.1-7.4) | 173 |
| 1,024 | 1,000 | 8.8 (8.8-9.3) | 239 | 1,126 | 500 | 6.4 (5.9-7.5) | 168 |
| Derived | 586 | 8.6 (8.5-8.6) | 239 | 965 | 794 | 6.5 (5.8-7.2) | 169 |

The wrong guess was that 1,024 would lose on the burst, which then has only 21 segments for 30 workers. On one machine a
worker's threads use the cores of the idle workers, so the smaller number of files decided.

## Choice

The default stays 256, although it is not the fastest here.

- Derived boundaries gain 13% on the burst, but at most 3% over 1,024. No segment could start before every header below it
  is anchored and read, and each role would need the table in place of a division.
- 1,024 gains 11% on the burst and 5%, within the noise, on the ramp. A crash loses four times as much. A range of 1,024
  ledgers cannot be split, and workers on separate machines cannot lend each other cores. Neither cost was measured here.

The size is fixed when a node is created, so the default suits the cluster. `--segment-ledgers 1024` is the switch for a
node on one machine.
