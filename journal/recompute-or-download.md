# Recomputing buckets and results, or downloading them

## Problem

A node serves the whole archive. Buckets and results are about 70% of its bytes. Replay produces both, but the node must
then compress them. Downloading the mirror's gzip files would save that compression and cost bandwidth.

## The other side

Commit c0215de adds it behind `EXPERIMENT_DOWNLOAD`, and 4c6c8e5 removes it. While a checkpoint waits for the segment
writer, the worker fetches its results file and new buckets, verifies them by hash, and stores the mirror's bytes. Replay
still computes results and merges buckets, because every header hash depends on them. Replacing deep merges by downloads
was not built.

## Measurements

`bench/experiments/run.sh` of c0215de: 30 workers, five mirrors, a quiet 32-core machine, three alternating rounds, equal
content digests. Median (range). The ramp chain has 512,000 ledgers and 2.8M transactions, and the burst chain 1,024,000
and 4.9M.

| Chain and mirrors | Side | Seconds | Core-seconds | Mirror GB |
|---|---|---|---|---|
| Ramp, unlimited | Recompute | 6.8 (6.1-7.4) | 173 | 0.96 |
| | Download | 7.7 (7.5-10.4) | 200 | 3.16 |
| Burst, unlimited | Recompute | 9.8 (9.5-11.1) | 252 | 1.50 |
| | Download | 11.7 (11.3-13.1) | 299 | 3.56 |
| Ramp, 1.5 Gbit/s in all (emulated) | Recompute | 8.8 (8.8-9.7) | 169 | 1.16 |
| | Download | 19.5 (19.2-19.8) | 244 | 3.54 |

That commit had a faster DEFLATE encoder, since removed (ab4342d), which favours recomputing. With the library's, the
times on unlimited mirrors are probably closer, and were not measured; the bytes would not change much.

## Choice

Recompute. Downloading saved no CPU, because a download must be received, inflated and hashed before it is trusted. It also
makes a segment's bytes depend on a mirror's gzip framing, and lets a missing results file halt a sync. It has no use as a
switch: `--engine none` already downloads everything without replay.
