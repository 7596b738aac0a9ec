# Compressing archive files when they are served

## Problem

Segments held every archive file as gzip. For the standard chain that is 20.8 GB of input, 16 GB of it buckets, and deflate
took 168 of the workers' 740 core-seconds in a profile. An own encoder had been removed (`deflate.md`). Most of these files
are never requested: a bucket of level 3 is of use only to someone who starts a catchup at its checkpoint.

## Options

Measured on one core, on 1,360 buckets of the standard chain (97 MiB), one run after a warm-up:

| Codec | MB/s | Ratio |
|---|---|---|
| gzip level 1 | 141 | 2.27 |
| zstd fastest | 140 | 2.55 |
| LZ4, 64 KiB blocks | 372 | 2.08 |
| S2, 64 KiB; 256 KiB | 425; 485 | 2.17; 2.21 |
| MinLZ super fast, 64 KiB | 908 | 2.12 |
| **MinLZ level 1**, 64 KiB; **256 KiB** | 709; 674 | 2.19; 2.25 |

Wrong guess: that a codec without entropy coding would cost a fifth more space. What no match covers is keys, so it costs 1%.
On ledger blocks, S2 gave 990 MB/s at 4.25, MinLZ super fast 1,210 at 4.23 and level 1 about 1,000 at 4.44. MinLZ decodes them 25 to 35% faster.

Considered and not built:

- **Keeping the mirror's gzip bytes** of headers and transactions. A segment would depend on the mirror, and buckets are the cost.
- **Intel's fastgo**, a deflate in assembly. The module was not available.
- **Storing a bucket as its merge inputs.** Within a segment that projects to 12% fewer bytes, and across segments to 25%.
  The store would have to merge buckets, and in the second form a file would depend on other stores' segments.
- **Deriving header files too.** It would save 3% of the bytes, but a header walk over a node's archive would read all meta.

## Decision

Buckets and headers are stored as MinLZ. Transactions and results are in the ledger blocks already, so their files are
not stored at all. A store writes the gzip file when it is requested.

A reply states its length and may be a range, so the file is compressed in memory first. That needs a limit: a file above
32 MiB, about 0.2 s of work, is still stored as gzip. On the dense chain those are 45 core-seconds.

## Result

Standard chain, 32 cores, three alternating runs, measured. Every run gave the same digest.

| Version | Seconds | Core-seconds |
|---|---|---|
| Before | 23.6 (23.5-23.8) | 630 (627-638) |
| Deferred gzip, MinLZ super fast | 20.4 (18.7-20.8) | 493 (483-516) |

The wall time fell less than the CPU time because the disk became the limit; see `time-to-synced.md`. After that was fixed:

| MinLZ level | Seconds | Core-seconds | MiB written |
|---|---|---|---|
| Super fast | 17.6 (17.5-17.8) | 479 (474-482) | 13,162 |
| **Level 1** | 17.6 (17.0-18.0) | 475 (469-489) | 12,769 |

The price is paid by readers of `/archive/`. An export of 1.5 GB takes about 81 core-seconds instead of 58, and a store's
core serves about 70 MB of small files a second. `verify` no longer inflates anything but large buckets.
