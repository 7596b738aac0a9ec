# The CPU time of a transaction

## Problem

A sync on one machine is limited by its cores, as is one on many one-core workers. The goal was 0.8 times the time of 3b8b471 on `public.json` and `large-state.json`.
**It is missed: 0.90 and 0.97**, with 0.90 and 0.92 times the CPU time. All figures are measured, on 32-core AMD EPYC virtual machines.

Shares of all CPU time in one `perf` profile of each chain, under other load:

| Chain | Applying, and loading entries within it | Signatures | Index and derivation check | Merges | SHA-256, in all parts | Page faults |
|---|---|---|---|---|---|---|
| `public` | 25%; 11% | 13% | 11% | 9% | 10% | 4% |
| `large-state` | 17%; 12% | 15% | 12% | 13% | 9% | 7% |

Outside cryptography and compression, the samples were on loads. A test program showed why:

| Region | A load that depends on the last, ns | Independent loads, ns each | The same two with huge pages |
|---|---|---|---|
| 8 MiB | 226 | 18 | 188; 15 |
| 512 MiB | 487 | 28 | 333; 17 |

So the shared L3 cache gave nothing, and a miss costs a tenth or less beside others. Go has no prefetch instruction, so `cpucache` uses plain loads in short loops.

## Each change

Two syncs ran side by side with 12 workers each, once. Cells are the samples of the functions that a change touches, in percent of the old sync's CPU time. Both profiles
are scaled by their samples of square roots, which no change touches. Untouched functions differed by up to 0.4. The `large-state` profiles cover only the start, under heavy load.

| Change | `public` | `large-state` |
|---|---|---|
| The entries of the next 32 transactions, and of a crossed offer's owner, are read together; cache entries have 248 inline bytes instead of 208 | 22.0 to 20.7 | 9.2 to 7.5 |
| Order book: blocks of 32 offers instead of 128, a separate array of their bounds, and a scan instead of a bisection | 3.1 to 2.4 | No offers |
| A fresh bucket reads 64 changes together, and computes checksums while it parses; in the engine, with the eviction of cache entries | 6.0 to 5.0 | 2.0 to 1.9 |
| The same in the derivation check | 2.6 to 1.8 | 1.7 to 0.9 |
| `ChangeSet` has a table of its own, filled 64 changes at a time, instead of a Go map | 2.2 to 1.5 | 1.6 to 0.9 |
| The whole sync | 100 to 95.7 | 100 to 88.5, mostly noise in other functions |

Wrong guess: that reading ahead would remove most of the 11% of loads. Its first version gained nothing in consecutive runs: loads fell from 10.6 to 6.4, and reading ahead cost 4.5.
An entry is five cache lines at about 20 ns each, and no transaction names the owner of a crossed offer. Offers and trust lines with liabilities also exceeded the inline bytes
by 8 to 28, so each had a further dependent miss. Reading ahead for those owners and the larger entries were added together, and not timed alone.

## Switching between threads

Thirty workers had four threads each, and each switch empties a core's 1 MiB of L2 cache. Workers' core-seconds, one run each; in parentheses are the seconds that the host withheld, which inflate them.

| Local workers | `public`, load average above 200 | `public`, alone | `large-state`, alone |
|---|---|---|---|
| Before | 1,107 | 1,048 (166) | 1,018 (316), the machine's first run |
| Time slices of 20 ms | | 1,066 (379) | 813 (202) |
| The same with `SCHED_BATCH` | 947, with 30 ms | 1,014 (273) | |
| Slices of 20 ms and two threads | | 971 (49) | |
| **All three** | | | 690 (10) |
| One thread | 992 | | |

These runs do not separate the options from the host's noise. All three were kept, since each points the same way. Together with the changes above, the workers use 9 to 10% less below,
of which those explain about half. Two threads leave a worker fewer cores at the end of a sync, which may be why the wall time of `large-state` did not follow. Separate workers keep the system's policy.

## Not kept

| Option | Result |
|---|---|
| A profile-guided build, from 18 workers on both chains | 1% more CPU time on `public` and 7% more on `large-state`, side by side, once. The first build took 5.4 core-minutes, and the profile has 270 kB. This repeats the finding in `time-to-synced.md` |
| No huge pages in the arena | `large-state`: 779 (84) against 813 (202), with equal user and system time. In the test program a fresh GB cost 3.1 to 3.3 s in huge pages and 0.6 s in small ones, but small pages are probably cheap only while the kernel has recycled ones |
| Workers with 1 GiB instead of 2, and so a third of the arena | `large-state`: 763 (98), but 45.4 s against 42.0 to 43.5, with twice the wait for the disk |
| `remote_level = 6` as the default of `sync` | See below: about a tenth faster on `large-state`, and as much slower on the others. A first run suggested more, 30.1 s against 41.5 to 48.7, on a noisy host where the others also waited for the disk |

Not built, with projected gains: indexing a bucket while it arrives (under 1% of the CPU time), writing meta once instead of twice (0.5%), and one key term for all signature batches of a call (1%).
What remains is flat, and about a third of it is signatures, SHA-256 and compression in libraries, whose output is fixed.

## Against 3b8b471

Commit 0f4cb72 on a machine that ran nothing else, alternating, with the seed 8317 in each scenario and the chains on tmpfs. Cells are seconds / core-seconds of all roles, in the order of the runs.
The host withheld 68 and 37 s from the first runs of 3b8b471 on `public` and `large-state`, and at most 7 s from any other.

```sh
ledgersync sim run --scenario public.json --chain public --no-data-check --clean-run=false --follow-ledgers 1
```

| Chain | 3b8b471 | 0f4cb72 | Ratio of the medians | With `remote_level = 6`, afterwards |
|---|---|---|---|---|
| `public` | 39.9 / 1,116; 34.5 / 1,006; 30.4 / 919 | 32.4 / 918; 31.2 / 909; 29.3 / 862 | 0.90 / 0.90 | 32.7 / 971 |
| `large-state` | 32.6 / 882; 25.7 / 747; 26.9 / 748 | 26.9 / 699; 26.0 / 686; 25.9 / 660 | 0.97 / 0.92 | 22.7 / 654; 25.9 / 742 |
| `standard` | 17.2 / 449; 16.8 / 466; 17.0 / 466 | 16.3 / 437; 16.3 / 447; 16.7 / 458 | 0.96 / 0.96 | 18.5 / 510 |

The ranges of the wall times overlap except on `standard`, and the last, quietest pair on `public` gives 0.96 / 0.94. Each chain gave one digest in all runs. `public` and `standard` ran with
their faults, including two killed workers, and ended synced and following. During the sync of `public`, a live ledger was durable after 0.4 to 1.1 s at the median and 3.1 to 4.7 s at most, in both versions.
