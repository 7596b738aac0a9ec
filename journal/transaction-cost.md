# The CPU time of a transaction

## Problem

A sync on one machine is limited by its cores, as is one on many one-core workers. The goal was 0.8 times the time of 3b8b471 on `public.json` and `large-state.json`.
**It is missed: 0.90 and 0.97**, with 0.90 and 0.92 times the CPU time, and still after a [second pass](#second-pass). All figures are measured, on 32-core AMD EPYC virtual machines.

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

## Second pass

A profile of `large-state` with 30 workers, on a machine that ran nothing else, in percent of all CPU time:

| `remote_level` | Signatures | Loading buckets | Applying | Index and derivation check | Merges | Inflate, in all parts | SHA-256, in all parts | Page faults |
|---|---|---|---|---|---|---|---|---|
| 11 | 19 | 14 | 10 | 9 | 9 | 14 | 11 | 5 |
| 6 | 19 | 6 | 9 | 9 | 6 | 11 | 10 | 4 |

To resolve 1% on a loaded machine, a test program fetched, replayed and wrote one chunk with a local worker's settings, and two versions of it shared one core.
There were four such pairs for each change: two chunks of 2,048 late ledgers of `public`, and two of 1,536 of `large-state`. Cells are core-seconds before and after.
Pairs that ran at different times cannot be compared. Every pair wrote segments and index runs with equal checksums.

| Change | `public` | `large-state` | Gain |
|---|---|---|---|
| Accounts, trust lines and offers are measured without the SDK's views, and most keys are compared without parsing | 11.37 to 11.10; 11.31 to 11.19 | 10.55 to 10.46; 11.59 to 11.60 | 1.0% |
| A counting pass sorts a fresh bucket; stream merges compare prefixes; the writer compares a derived bucket's bytes instead of hashing them. Not timed apart | 14.16 to 13.91; 16.40 to 16.31 | 13.08 to 13.00; 12.24 to 12.34 | 0.5%, within the noise |
| Batches of 8,192 signatures instead of 4,096, on up to two threads | 10.69 to 10.34; 10.72 to 10.57 | 13.18 to 13.20; 12.37 to 12.00 | 1.9% |
| Level 7 remote: the resident offers are read ahead. The program also answered the lookups, and this includes reading ahead there | 12.28 to 11.96; 13.75 to 13.38 | 12.59 to 12.28; 17.01 to 16.84 | 2.2% |
| Level 7 remote: answers are in a table that can be read ahead, instead of a Go map | 11.15 to 11.17; 12.11 to 12.18 | 10.68 to 10.41; 11.62 to 11.18 | None; 3.2% |

Not kept, with the ratio of the CPU times in each pair:

| Option | Ratios | Note |
|---|---|---|
| Huge pages for the Go heap | 1.08, 1.08 | `large-state` only. Wrong guess: that the TLB caused much of the misses' cost. User time did not fall |
| 128 MiB of heap ballast | 1.01, 1.00 | `large-state` only. Page faults rose, so they are first touches and not the scavenger's |
| An entry cache of 12 MiB instead of 28 | 1.00 in all | Of 3 MiB: 1.01, 1.01, 0.99, 0.99 |
| A key cache of 64 MiB instead of 16 | 1.00, 1.00, 1.00, 0.99 | |
| Batches of 16,384 signatures | 1.01, 0.99, 0.99, 1.00 | |
| Scanning 256 slots of one account instead of 32 before bisecting | 1.00, 1.00, 1.00, 0.98 | |
| Reading ahead the values that exceed a cache entry | 1.00, 0.99, 1.00, 1.00 | |
| 8,192 recent keys and accounts in the index builder instead of 1,024 | 1.00, 1.00, 1.01, 1.01 | |
| Digest, index and compression of each block in one pass | 1.00, 1.01, 1.01, 1.03 | |

### Why a remote level can be faster on one machine

Runs of `large-state` in rotation, as seconds / core-seconds. The last run of each of the first two rows was profiled, and the very first was on a cold machine.

| `remote_level` | Runs |
|---|---|
| 11 | 44.7 / 954; 40.7 / 698; 27.3 |
| 6 | 28.2 / 727; 24.4 / 698; 27.6 |
| 7 | 26.8 / 738 |
| 11, with 16 workers | 34.2 / 639 |

Wrong guess: that it saves CPU time. The lookups and the store's own loads cost what the workers save. The slow runs at level 11 stood still for seconds and reported the store's disk as
their limit, and no run with a remote level did. The cause is inferred: the kernel writes back the workers' bucket files, and the store's syncs wait behind them.
So the better level depends on the disk and the free memory, and not on the chain alone. `sync` does not choose: where the disk keeps up the times are equal, and level 11 also computes the deep merges.

### Proving meta

`BenchmarkProveChain` in core-µs a transaction, in pairs that shared a core: 31.9 to 29.2, 29.1 to 26.6 and 36.6 to 32.1. The gain of 10% comes from the measuring above and from reusing
a decoded transaction's memory. Alternating on four cores of a loaded machine it is within the noise: 27.6, 30.6 and 29.9 against 28.5, 22.6 and 30.1. **The goal of 25 is not reliably met.**
Reading a ledger's entries ahead gained nothing. The SDK's decoding of envelopes and results is 17% of what remains.

### Against 3b8b471

The command above with the seed 9127, alternating. The host withheld 542, 103 and 19 s from the rounds of 3b8b471, and 23, 12 and 4 s from the others. The disk limited every run of `large-state`.

| Chain | 3b8b471 | d350de0 | Ratio of the medians | Of the last, quietest pair |
|---|---|---|---|---|
| `public` | 52.2 / 1,160; 40.0 / 1,081; 34.1 / 993 | 32.0 / 881; 33.0 / 918; 31.1 / 894 | 0.80 / 0.83 | 0.91 / 0.90 |
| `large-state` | 46.3 / 869; 43.4 / 755; 45.6 / 746 | 37.6 / 697; 39.3 / 684; 38.8 / 645 | 0.85 / 0.90 | 0.85 / 0.86 |

The median of `public` owes much to the host, so **the goal of 0.8 remains missed**. All runs that ended at the same ledger gave the same digest.

The largest remaining gains are projected, and the first two need code that the project leaves to libraries:

| Work | Saving |
|---|---|
| Square roots and point additions with AVX-512 IFMA, which needs assembly | About 10% |
| An inflater that loads 64 bits at a time, like the one that [was removed](deflate.md) | Up to half of 14% on `large-state`, and of 4% on `public` |
| Merging a snapshot's deep `curr` from buckets that other local workers load, instead of fetching it | About 7% on `large-state`, but the loads would wait for each other |

## Winning back the cost of the stricter checks

One machine must not use more CPU time on `mainnet.json` than the release c11488c6. The chain for profiles was `mainnet.json` cut to 30,000 ledgers and 300,000 accounts, with seed 7741, three workers,
three stores and no faults. The builds ran side by side on five cores of a loaded machine, and all gave one content digest.

The workers of 1be2039a used 59.7 core-seconds against the release's 58.7, once. Cells are `perf` samples, of about 21,000 in all roles. The first two columns are one pair of runs, and the last two another.

| Function | c11488c6 | 1be2039a | With the prover's pairs | And holdings in a slice |
|---|---|---|---|---|
| `effects.Check` | 1,175 | 1,388 | 1,298 | 1,260 |
| Of that, `checkBalances` | 147 | 175 | 152 | 109 |
| The index builder's `AddAndVisitLedger` | 1,300 | 1,462 | 1,336 | 1,357 |
| The encoder's `matchEnvelopes` | 132 | 141 | 0 | 2 |
| `decompressPoint`, which nothing changed | 919 | 898 | 840 | 878 |

So the new checks of steps cost about 1% and the index's new rules 0.8%. The checks are flat: none of their parts exceeds 0.2%.

| Option | Workers' core-seconds in three rounds | Kept |
|---|---|---|
| 1be2039a | 62.1, 63.2, 63.4 | |
| The prover passes its pairs of envelopes and results in `chain.Trace`, so a lake's transaction is hashed once instead of three times | 60.4, 61.6, 61.5 | Yes. The totals give 2.7%, but the samples explain only about 1% |
| A profile-guided build, from 19 workers and 3 stores of a sync on 175 workers | 61.9, 66.0, 63.5 | No. This is the fourth such result. The first build took 98 core-seconds; its cost in `.ci/run` was not measured |
| A transaction's first 16 holdings are in a slice instead of a map | 57.2 against 57.3, once | Yes. The samples give 0.2%, which the totals cannot show |

Not tried: the SDK's validation of a lake's meta is 1.5% of all samples, and the runtime's monitor thread 2.3%.

### The whole chain

An otherwise idle virtual machine with 32 cores, alternating, without a warm-up. Both commits generated the same 19 GB of files, and every run gave the same digest at ledger 399,999.
Cells are seconds to synced / core-seconds, in the order of the runs. In parentheses are the seconds for which the cores waited for the host.

```sh
ledgersync sim run --scenario scenarios/mainnet.json --chain chain --stores 3 --no-data-check --clean-run=false --follow-ledgers 1
```

| Commit | Runs | Medians |
|---|---|---|
| c11488c6 | 49.1 / 1,337 (15); 60.1 / 1,504 (78); 46.2 / 1,228 (1) | 49.1 / 1,337 |
| 29f06dea, with both changes | 51.1 / 1,416 (43); 56.2 / 1,437 (39); 51.1 / 1,240 (13) | 51.1 / 1,416 |
| c11488c6, on a second machine | 50.9 / 1,404 (20); 42.4 / 1,214 (4); 46.3 / 1,300 (32) | 46.3 / 1,300 |
| 142f4064, on that machine, with the release's copy of the chain | 45.5 / 1,210 (3); 46.0 / 1,302 (29); 52.6 / 1,370 (95) | 46.0 / 1,302 |

The medians are 1.04 / 1.06 times the release's on the first machine, and 0.99 / 1.00 times on the second. All lie inside the release's range. Over all six runs of each, they are 51.1 / 1,336 against 47.7 / 1,319.
The core-seconds follow the wait for the host, and the quietest runs give 1,210 against 1,214 and 1,228. So the CPU time equals the release's within the noise, and a difference of a few percent in the time to synced is not excluded.
