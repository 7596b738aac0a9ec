# Time to synced on one machine

## Problem

The first working system took about 800 core-seconds for the standard chain. The floor of `bench/` is about 320.
A system-wide `perf` profile of one run, in core-seconds, under other load:

| Workers | | Other processes | |
|---|---|---|---|
| Signatures | 162 | Store, of which 50 in `write` | 94 |
| Deflate | 148 | Mirrors | 23 |
| Page faults | 96 | Coordinator | 9 |
| Bucket merges; snapshot loads | 58; 38 | | |
| Apply; index; meta compression | 49; 23; 23 | | |
| Scans of the bucket directory | 16 | | |

Nearly all of the page faults and of the store's `write` was the kernel clearing fresh pages. On a virtual machine that
returns free memory to its host, a fresh page costs about 19 µs.

## Each change

All figures are measured, in core-seconds, on a machine whose load average was 30 to 400, so wall times say nothing.
"Mid" is the standard load curve over 400,000 ledgers with 6 workers, about 135 core-seconds in the workers at the start. Its versions ran
alternately or side by side, two or three times each. "Standard" compares single profiles.

| Change | Mid | Standard |
|---|---|---|
| No eviction scan after a removed merge output | Within the noise; 6 workers share few files | 16 to 6 |
| The remaining scans in steps of 1/128 of the limit | Not measured | Not measured; at most 6 |
| Garbage of once the live heap instead of four times, and a key cache of 16 instead of 64 MiB | Peak of a worker 1,080 to 500 MB | Page faults 96 to 11 |
| Large segment writes with `O_DIRECT` | None: 3 GB fit in pages that were in use before | The store's writes 50 to 7 |
| One signature batch for the checkpoints of a segment | Point multiplications 14.0 to 11.4 | Multiscalar multiplication 78 to 65 |
| Hashes in the entry cache's table, with linear probing | 120, 128, 133 to 116, 125, 130 | |
| One goroutine for small batches in the segment writer | 113, 110 to 110, 105 | |

The two memory changes depend on the host: with pages that the machine had touched recently, the first saved only 2.7 of
105 core-seconds and the second nothing. `O_DIRECT` has a price: the first query of a segment reads the disk.

A signature batch now spans the checkpoints of a segment that have already arrived. Waiting for all four was not tried; it
would stall the engine exactly when the mirrors are the limit. A failed batch replays all of them by the exact rule.

## Tried and not kept

| Option | Mid | Verdict |
|---|---|---|
| An own DEFLATE codec | 135 to 114 | Removed; see `deflate.md` |
| `GOGC=50` | 111 to 120; 350 MB | Wrong guess that a heap of byte slices is cheap to mark: the entry cache has pointers |
| `GOGC=200` | 117, 110 to 117, 108; 650 MB | No gain for the memory |
| Transparent huge pages for the heap, by `madvise` on a freed 400 MB allocation | 116, 125, 130 to 116, 121, 129 | 1%, and resident memory would escape the runtime's limit |
| 2 threads for each worker instead of 4 | 110, 105 to 103, 104 | The last chunks would no longer use idle cores; that cost was not measured |

## What is left

Half of a signature's cost is the square root that decompresses `R`, which no batch shares, and the library accepts points only
in compressed form. The floor leaves out applying transactions, indexes, copies, TLS and the kernel; `docs/performance.md` of commit b07d963 lists their shares.

## End to end

On the shared machine, the comparison of commit 8b5b230 did not confirm these gains. In three rounds on a host whose speed varied by a quarter, the
sync took 761 (734 to 770) core-seconds against the baseline's 805 (654 to 861), and the wall times overlap. One earlier
round on tmpfs gave 614 against 748.

Commit ce14725 was then measured on a 32-core AMD EPYC virtual machine that ran nothing else. Each round ran `baseline`
first and then the three variants, in rotating order. Cells are seconds / core-seconds; the position in the round is in parentheses.

| Round | `baseline`, no faults | No faults | Crashes | Crashes and faulty mirrors |
|---|---|---|---|---|
| 1 | 29.4 / 775 | 23.8 / 631 (1) | 22.2 / 603 (2) | 21.7 / 594 (3) |
| 2 | 25.6 / 668 | 21.8 / 599 (3) | 28.1 / 626 (1) | 22.1 / 605 (2) |
| 3 | 24.1 / 642 | 29.6 / 630 (2) | 26.4 / 619 (3) | 31.3 / 653 (1) |

- All runs gave the digest `d704a4c7`. A warm-up run of ce14725 before round 1 took 39.8 s and 743 core-seconds.
- The median CPU time fell by 6%, far less than the profiles above suggested. The ranges are disjoint, but the difference of
  38 core-seconds is smaller than the baseline's own range, and the baseline became faster in every round. A gain in wall
  time is not established. The peak memory of a worker fell from 1,020-1,057 MB to 601-610 MB.
- Wrong guess: that an otherwise idle virtual machine gives steady wall times. The first variant of a round was always
  the slowest. The virtual CPUs waited 116 s for the host during the variants of round 3 and a model validation that followed
  them, against 26 and 27 s in the other rounds.
- The floor, measured after round 2, was 11.47 s: signatures 158, deflate 126, SHA-256 38, inflate 30 and meta 14 core-seconds.

## After deflate left the sync

`deferred-gzip.md` removed 137 core-seconds and only 3 s. All figures below are measured on the standard chain, on a 32-core
virtual machine that ran nothing else, unless they say "mid".

Sampling `/proc/stat` and the workers' goroutines showed 29 busy cores for 15 s, and then 6 to 8 s in which most workers
waited for their last uploads. On tmpfs there was no such tail (17.8 s). `/proc/diskstats` showed why: after about 13 GB the
virtual disk fell from 900 to 400 MB/s. The sync wrote 15.5 GiB or more for a node of 12.3, so each spare GB cost 2.5 s.
The benchmark had missed this limit, because it wrote only 2 GiB. It now writes as much as the node stores.
One such write ran at 448 MB/s just after the chain was generated, and another on the same machine at 2.6 GB/s, so the limit is probably
the host's cache and not a fixed rate. The floor takes the best of three.

The spare writes were the workers' bucket files, which should never leave the page cache. ext4 (`auto_da_alloc`) writes a file
out in two cases that look like replacing a file's content, and the code had both. `perf record -e ext4:ext4_writepages -g` named the second.

| Version | Seconds, every run | MiB written |
|---|---|---|
| Before, with the smaller heap below | 21.7, 22.1, 22.6, 23.4, 24.5, 26.0 | Not recorded |
| No `ftruncate` of an empty download | 20.0, 21.2, 21.6, 27.4 | 15,500 |
| No rename of a merge output over the same bucket | 17.5, 17.6, 17.8, and 21.2 on the new machine | 13,160 |

Each row is another virtual machine, so the first two are not separated from the noise. Wrong guess: that the first fix would
remove the tail.

"Mid" is the standard load curve over 500,000 ledgers with 6 workers. Its variants ran side by side, three times.

| Change | Mid: workers' core-seconds, against the other variant | Peak of a worker, MiB | Verdict |
|---|---|---|---|
| Entry cache of 8 MiB instead of 256 | 118, 117, 124 against 118, 117, 124 | 410 instead of 480 | Kept, at 16 MiB |
| Merges above 4 MiB in files, instead of 16 | 117, 118, 124 against 118, 117, 120 | 295 instead of 420 | Kept |
| Key cache of 64 MiB instead of 16 | 115, 116, 122 against 118, 117, 120 | 490 instead of 420 | No |
| `GOGC=50` | 118, 114, 120 against 117, 112, 117 | 305 instead of 415 | No |
| Profile-guided optimization | 119, 119, 117 against 112, 114, 110 | | Slower; the cause was not found |
| Digest and index of each ledger in one pass, for the CPU's cache | 110, 108, 103 against 108, 109, 105 | | No gain |

On the standard chain, 2 threads a worker instead of 4 took 498, 498 and 475 core-seconds against 501 and 484. 16, 22 and 40
workers were no faster than 30.

What is left is flat. After signatures (165 core-seconds in a profile) and SHA-256 (62), no part exceeds a tenth. Two changes
project to 3% each and were not built. The engine could hand its changed keys to the index, which would derive the index in two
ways. Sparse batch coefficients would save 3 of 31 point additions a signature, with a non-standard proof.

## What 1.3 times the floor would take

The goal is 14.6 s, about 420 core-seconds with the simulated mirrors, against about 500. A second profile of the standard and
the dense chain, on a loaded machine, looked for that difference and did not find it. Core-seconds are measured, savings projected.

| Work | Standard | Dense | Possible saving on standard | Why it was not built |
|---|---|---|---|---|
| Square roots of `R` and of keys | 69 | 135 | Most, with AVX-512 IFMA | It needs own field arithmetic in assembly. Most key misses are a worker's first use of the key |
| Multiscalar multiplication | 66 | 116 | 7 with batches across segments; 5 with sparse coefficients | A segment could not be uploaded until later ones are replayed; a non-standard proof for 1% |
| Storing buckets | 41 | 77 | 25, by storing only each level's last `curr` | A new format, in which a file depends on other stores' segments |
| Allocating pages, mostly for bucket files | 20 | 106 | 10, by overwriting old merge files | Another process may still map the file, and would read the new content |
| Index | 24 | 47 | 10, with keys from the engine | `verify` and the engine would derive the index in two ways |

All but the first add up to about 55 of the 80. Idle time is not the gap either: the first lease is out 0.3 s after the start,
the node is synced 0.2 s after the last chunks end on standard, and 12 pinned cores were 96% busy in between. On dense the
cores run out of work for the last 1.5 s.

## Against the baseline

Commit 4d8ccfd, on a 32-core virtual machine that ran nothing else. Each round ran `baseline` first, then the variants in rotating
order. Cells are measured seconds / core-seconds. All runs gave the digest `d704a4c7`.

| Round | `baseline` | No faults | Crashes | Crashes and faulty mirrors |
|---|---|---|---|---|
| Warm-up | 34.97 / 922 | 19.14 / 505 | | |
| 1 | 27.51 / 624 | 17.89 / 483 | 18.24 / 500 | 17.56 / 483 |
| 2 | 28.67 / 638 | 17.48 / 488 | 17.94 / 493 | 18.23 / 487 |
| 3 | 27.70 / 642 | 17.03 / 476 | 16.62 / 466 | 17.92 / 475 |

The floor was 11.94 s after the warm-up and 10.59 s after round 3, nearly all of the difference in the signature rate.
With faulty mirrors, one live ledger was durable only after 1,159 ms and one after 737; the cause was not found.
On a noisy host, commit fbdf6be had taken 18.2 to 21.3 s against 28.0 to 43.9 for `baseline`.

Two runs of 300 live ledgers on a loaded machine were queryable after 55 ms (00b97a3) and 74 ms (4d8ccfd) at p99, and 94 and 201 ms at most.

## With format 2

Format 2 stores fewer buckets but checks each derivation, and the index has more keys, so the standard chain still took as long as
before it. `public.json` took 1.52 times its floor. Shares of all CPU time in one profile of each, on a loaded machine:

| Chain | Signatures | Engine | Index and derivation check | Digest and blocks | Inflate |
|---|---|---|---|---|---|
| Standard over 400,000 ledgers ("mid") | 27% | 19% | 12% | 8% | 4% |
| `public.json` | 13% | 36% | 14% | 9% | 4% |

"Small public" is `public.json` with a tenth of its ledgers and accounts. The load average was 120 to 400 on 32 cores, and totals of
one binary varied by 7%. So versions ran side by side, and a gain is measured in profile samples, scaled by the samples of square roots and
inflating, which no change touches. It is given in percent of the whole sync, from one run each; below 0.3 it is noise.

| Change | Gain |
|---|---|
| One pass over the meta for the index and the derivation check | Small public 1.6; mid 0.3, 1.8 and 2.6 in totals of three runs |
| Pooled buffers in `MergeStreams`, which allocated 576 KiB for each checkpoint | Mid 0.3 in the merge itself; public 0.1 |
| Index: a duplicate filter by the hash of the whole key, account digests kept across ledgers, no closures for each envelope | Public 1.1; small public 1.2 |
| Fresh buckets sorted as integers | Public 0.5; small public 0.4; mid none |
| Index entries sorted through a permutation | None in the sort; 4 bytes an entry instead of a second copy of 32 |

Segment files and index runs of the small public chain are byte-identical before and after. Measured core-seconds of whole syncs, side by side:

| Version | Mid | Small public |
|---|---|---|
| Before | 101.8, 106.6, 100.1 | 111.0, 111.2, 111.2 |
| All of the above | 99.5, 101.9, 98.3 | 104.6, 109.2, 108.1 |
| Also batches of 16,384 signatures, across segments (not kept) | 95.6, 102.0, 94.2 | 102.7, 106.4, 106.4 |

That is 3% on both. Wall times under this load say nothing. The goal of 0.8 times the earlier time on the standard chain is out of reach of such steps.

| Not kept | Result | Why |
|---|---|---|
| Batches of 16,384 signatures, across segments | 2 to 3% less CPU time | A call to the engine then has one batch, so a worker no longer verifies while it applies, and it can pass the new end of a split lease. Neither cost was measured |
| A timer slack of 1 ms for all processes | 0.8, 4.7 and -0.1 core-seconds on mid; the runtime's monitor thread 2.4% to 1.2% | The load probably inflates the gain, and the runtime's short sleeps would delay the tip |
| Huge pages for the heap, again | 95.9 and 97.3 against 95.5 and 102.5; with `GOGC=200` 94.4 and 94.0 | Two runs do not separate it from the noise |
| Slices instead of array pointers for the entry cache's chunks | 5.2% to 5.1% of the profile | Wrong guess that the nil check cost a cache miss of its own |

The next step would be one key term for all batches of a call, with the `R` terms still verified concurrently; it is projected to keep most of the first row's gain.

## A later comparison on a contended host

b07d963 against d323362, alternating, through `sim run` with each scenario's faults and HTTP mirrors. The host withheld 110 to 970 CPU-seconds a round, and the
machine failed before the third round of the new code, so the manual keeps the earlier runs. Digests were equal throughout.

| Chain | b07d963, s | d323362, s | GB written, old and new | GB stored, old and new |
|---|---|---|---|---|
| `standard` | 27.7, 31.0, 23.0 | 31.1, 24.2 | 16.5; 9.0 | 12.75; 6.34 |
| `large-state` | 101.5, 96.5, 92.8 | 49.7, 50.0 | 70; 30.7 and 33.8 | 21.5; 9.07 |
| `public` (floor on that host 33.7 s) | | 53.9, 42.7 | 16 | 11.4 |

During the two `public` runs a live ledger was durable after 0.5 s at the median, and after 1.8 and 3.1 s at most, against a goal of 1 s.
