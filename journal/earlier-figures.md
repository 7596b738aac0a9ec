# Figures of earlier formats

These tables stood in the manual until the final measurements replaced them. All are measured, on one 32-core AMD EPYC virtual machine unless they say otherwise.
The first is of format 3. The others are of format 2, at commit 3124961 and with seed 7411 unless they name another commit, and "previous" is 3b8b471.

## Against the fifth version, on one machine

Both versions synced `public.json` with seed 52817 and its faults three times, alternately, on disk, by the `sim run` command of [One machine](#one-machine). Nothing else ran.
Cells are the median and range. Runs that ended at the same ledger had the same digest.

| Figure | ad0d03f | 08024be | Goal |
|---|---|---|---|
| Seconds to synced | 33.4 (30.5-40.2) | 32.8 (32.6-35.6) | |
| Core-seconds | 919 (888-1,082) | **954** (940-1,019) | 0.85 times |
| Mirror bytes over those needed | 1.10 (1.06-1.11) | **1.11** (1.08-1.12) | 1.1 |
| Seconds until the slowest live ledger of the sync was durable | 3.3 (3.2-4.2) | 0.62 (0.54-0.80) | 1 |

## One machine

```sh
ledgersync sim generate --scenario scenarios/public.json --output chain
ledgersync sim run --scenario scenarios/public.json --chain chain --no-data-check --clean-run=false --follow-ledgers 1    # with the scenario's faults
go run ./bench --scenario scenarios/public.json --chain chain --binary current --binary old=./ledgersync-old    # floor, then alternating rounds
```

Time runs from the start of the processes, on empty disks, to synced, with 30 workers, one store and the mirrors as local processes. Each chain gave one content digest in all runs.
Cells are the median and range of three alternating runs.

| `sim run`, on tmpfs | Previous, seconds | Current, seconds | Core-seconds, previous and current | Goal |
|---|---|---|---|---|
| `public`: 400,000 ledgers, 16M transactions, protocols 1 to 19, with faults | 36.0 (35.2-41.5) | **33.2** (32.2-34.4) | 1,050; 953 | 0.8 times |
| `large-state`: 24M accounts | 27.4 (27.3-33.4) | **28.5** (27.8-30.3) | 810; 710 | 0.8 times |
| `standard`: 2M ledgers, 10M payments, with faults | 15.9 (15.5-17.8) | 14.9 (14.7-16.9) | 467; 428 | No slower |

The workers spend 56 core-µs on a transaction of `public`, whose floor was 25.4 s on another such machine.

| `sync` from a directory, without faults, on tmpfs; seconds | Tag `baseline` (60238a7) | Second version (b07d963) | Current |
|---|---|---|---|
| `standard` | 19.4 (18.9-22.6) | 14.8 (13.3-16.8) | 13.8 (12.7-16.0) |
| `large-state` | Not run | 33.9 (31.5-34.9) | 25.4 (24.8-28.1) |

At commit 4e9122d, `large-state` stored 9.1 GB and wrote 26.4. `verify` took 7.6 s and `export` 27.6 s.

The floor is the largest of four times, each from the best measured rate of the fastest library on data sampled from the chain.

| Limit | Time |
|---|---|
| CPU | Signatures in batches, SHA-256, inflating the input, deflating the archive, compressing meta and applying transactions, over the cores |
| Mirrors | The bytes needed, over the sum of the mirrors' bandwidths |
| Network | The bytes needed and stored, over the loopback rate |
| Disk | The archive and the compressed meta of each replica, over the rate of synced sequential writes |

Applying is timed with this engine. A sync deflates only on request; without that term the floor of `public` is 19.6 s. The floor leaves out merging records, indexes, checksums, TLS and the kernel.
The `public` mix has 1.19 signatures a transaction and recorded ledgers of the public network 1.75, so real replay costs more.

`go run ./bench --compare queue`, `archivist` and `commands` time a queue of equal chunks, stellar-archivist, and the other commands. They have not been run on format 2.

## Engines

| Figure | Range of three runs | Goal |
|---|---|---|
| Proving the meta of `public-small` and checking its fees and balances, with reading the lake (`BenchmarkProveChain`) | **34 to 37** core-µs a transaction | 25 |
| Order book and inflation tally of 1M offers and 10M accounts, files cached (`BenchmarkOpenChunk`) | 0.4 to 0.6 s and 0.9 to 1.0 s | 2 s together |

## Clones

These clones were given the source's `--content-digest`.

The `public-cluster` node was cloned onto 16 further stores by 44 four-core workers in 62.2 s (commit 6d4e977, one run; the goal is about 70 s). 97.5% took 31 s, while each store received 415 MB/s. The rest was one bucket of 3 GB.
The source answered 200 requests a second. Their p99 was 107 ms in the median second before the clone, and 149 ms during those 31 s, with a worst second of **697 ms**; the goal is at most double.

At commit 46bff07, 175 one-core workers cloned it onto eight stores with one replica, which is as many bytes for each store, in 60.4 s from the first lease (one run). All but that bucket took 45 s, at about 280 MB/s a store.
The source's p99 in the median second went from 59 to 100 ms, with a worst second of **284 ms**; only the first 10 s were recorded.

`scripts/benchmark-clone.sh` has one store on each side. Cells are the median and range of three alternating runs on tmpfs. Core-seconds leave out the source's 7 to 11.

| Chain | Replay, core-seconds | Clone, core-seconds; the goal is 0.3 times the replay | Clone, seconds; the goal is no more than previous | Previous, seconds |
|---|---|---|---|---|
| `large-state` | 648 (614-657) | 185 (179-194), or 0.29 times | 8.5 (8.5-9.1) | 9.8 (9.1-9.8) |
| `public` | 832 (754-894) | **253** (234-254), or 0.305 times | 9.1 (8.4-9.2) | 10.9 (10.6-11.1) |

A clone derives every small bucket to check its row, which is about a fifth of its work. For `large-state` at commit 73d01c3, a backup took 1.2 s, `verify --backup` 11.6 s and a restore 9.3 s, once each.

## Queries

```sh
scripts/benchmark-queries.sh chain node warm --duration 5s    # or cold; the first run syncs the node
COORDINATORS=3 scripts/benchmark-queries.sh chain cluster kill --duration 5s
```

The load is 5,000 RPC requests a second (75% `getTransaction`, 19% `getTransactions` of 200, 6% `getLedgers` of 10) and 250 past balances, with Zipf keys and Poisson
arrivals that do not wait for replies. Every reply is compared with the archive. Cold starts without the node's files in the page cache. Kill ends one of three stores after 2 s.
Cells are the p99 in ms: the median and range of three runs. The first three rows alternated, at commit 0ca7249. The `dense` rows are from another machine, and predate its [fix of the thread count](store-scheduling.md#the-design).

| Chain | Mode | `getTransaction` | 200 transactions | 10 ledgers | Past balance |
|---|---|---|---|---|---|
| Goal | | 10 | 30 | 75 | 20 |
| `standard` | Warm | 4.5 (3.2-5.7) | 11.6 (11.0-13.6) | 5.2 (3.5-7.0) | 3.4 (3.1-6.4) |
| `standard` | Warm, previous | 3.7 (2.6-5.8) | 10.4 (8.0-14.1) | 4.8 (3.1-7.4) | 3.4 (2.4-4.0) |
| `standard` | Kill | 7.3 (6.1-**21.7**) | 18.6 (16.5-**39.4**) | 7.6 (6.1-36.2) | 13.2 (9.7-**31.8**) |
| `dense` | Warm | 9.0 (8.8-**13.5**) | 20.0 (18.3-23.5) | 23.3 (22.9-29.5) | 8.6 (7.4-12.5) |
| `dense` | Cold | **18.4** (15.8-30.2) | **31.9** (30.2-49.2) | 39.3 (31.9-58.9) | **22.3** (21.2-38.2) |

The warm medians are **up to 22% above** the previous version's, but within its ranges; the goal is no slower. The store uses about 6 cores and 1.3 GiB for this load on `standard`.

`BenchmarkAudit` checks its answers. Cells are the range of three runs with one store.

| Request | `large-state` | `public` | Goal |
|---|---|---|---|
| Statement of the busiest account, movements a second | 827,000 to 950,000 | 263,000 to 284,000 | 100,000 |
| First page for a memo, p99 | 6 to 8 ms | 16 to 32 ms | 50 ms |
| 10,000 past balances | 0.73 to 0.89 s on four cores, at an earlier commit | 0.27 to 0.34 s at the median | 1 s |
