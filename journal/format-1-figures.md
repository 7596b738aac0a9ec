# Figures of format 1

The performance page as it stood at b07d963, kept for its methods and for the comparisons that were not repeated on format 2.


Every figure is labelled measured, emulated or projected. Unless a section says otherwise, the hardware is one 32-core AMD
EPYC virtual machine (SHA-NI, AVX-512, 125 GiB, ext4 on a virtual disk), with the mirrors as local processes.

## The benchmark

```sh
go run ./bench --scenario scenarios/standard.json --chain chain              # floor, then 3 alternating rounds
go run ./bench --scenario scenarios/standard.json --chain chain --floor-only
go run ./bench --scenario scenarios/standard.json --chain chain --variant clean --binary current --binary old=./ledgersync-old
go run ./bench --scenario scenarios/standard.json --chain chain --variant clean --variant 'large=--segment-ledgers 1024'
```

The variant `clean` has no faults, `crashes` has the scenario's process faults, and `faults` has its mirror faults too.
Time runs from the start of the processes, on empty disks, to synced. The first run compares all data with the archive,
and every other run must give its content digest. The chain is generated if the directory is absent.

The floor is the largest of four times. Each rate is the best of three rounds of the fastest library, with all cores busy,
on data sampled from the chain.

| Limit | Time |
|---|---|
| CPU | The sum of the work below, each divided by its rate, divided by the cores |
| Mirrors | The bytes needed, divided by the sum of the mirrors' bandwidths |
| Network | The bytes needed and stored, divided by the loopback rate |
| Disk | The archive and the compressed meta, for each replica, divided by the rate of synced sequential writes of as many bytes |

| CPU work | Minimum | Library |
|---|---|---|
| Signatures | All but the outer ones of fee bumps | curve25519-voi, true batches, keys already expanded |
| SHA-256 | Headers, envelopes, signed payloads, transaction and result sets, meta, every distinct bucket, and the needed snapshots | `crypto/sha256`, in bulk |
| Inflate | The needed files: headers, transactions, and one snapshot for each worker | klauspost gzip |
| Deflate | Every file of the archive, at level 1 | klauspost gzip |
| Meta | All of it | The faster of MinLZ and zstd |

File sizes are exact. Meta, and the buckets that no checkpoint publishes, are estimated by replaying 16 windows of 128
ledgers that divide the transactions equally. The floor leaves out applying transactions, merging records, indexes,
checksums, TLS, and all kernel time. A sync stores most archive files as MinLZ and [deflates them on request](deferred-gzip.md),
so the benchmark also prints a lower CPU limit, with MinLZ in place of deflate.

## Time to synced

Measured at commit 4d8ccfd, as the median and range of three rounds that alternate with the tag `baseline` (commit 60238a7).
The virtual machine ran nothing else, but its host had other tenants. The floor of `standard` was 11.9 s before the rounds and
10.6 s after them; the ratios use the lower. Every run gave the same content digest.

```sh
ledgersync sim run --scenario scenarios/standard.json --chain chain --no-data-check --no-process-faults --no-mirror-faults
```

The second row omits `--no-process-faults`, and the third `--no-mirror-faults` too.

| Run | Seconds | Core-seconds | Mirror bytes over those needed | Goal | Result |
|---|---|---|---|---|---|
| `standard`, no faults | 17.5 (17.0-17.9) | 483 (476-488) | 1.03 | 1.3 times the floor | **Missed:** 1.65 |
| With crashes | 17.9 (16.6-18.2) | 493 (466-500) | 1.03 | 1.15 times no faults | 1.03 |
| With faulty mirrors too | 17.9 (17.6-18.2) | 483 (475-487) | 1.04 | 1.25 times no faults | 1.03 |
| Tag `baseline`, no faults | 27.7 (27.5-28.7) | 638 (624-642) | 1.03 | | 1.58 times as long |
| `dense`, no faults, on a shared machine | 39.5 (37.5-41.9) | 942 (932-944) | 1.04 | 1.5 times the floor | **Missed:** 2.04 |

- With MinLZ in place of deflate the floor is 7.6 s, and the sync takes 2.3 times that.
- The warm-up runs on the new virtual machine took 19.1 s, and 35.0 s for `baseline`. They are not in the table.
- `dense` was measured at commit 8b5b230 under other load, with the node on tmpfs; its floor was 19.3 s.
- A worker of `dense` peaked at 466 MB of anonymous memory, within its 512 MiB. One of `standard` peaks at 362 MiB, against 972 at `baseline`.
- A sequential replay by one worker on one core took 491 s, 28 times the run without faults. That is one run at commit 1e8351f,
  under other load, so the ratio may be too high.

### Where the CPU time goes

This is one `perf record -g` of `standard` without faults, on a shared, loaded machine, in core-seconds.
The [journal](time-to-synced.md) lists what was tried, and what each remaining option would save.

| Work | Measured | Floor |
|---|---|---|
| Signatures | 152 | 145 |
| SHA-256 | 60 | 38 |
| Compressing buckets | 42 | 120 as deflate, 24 as MinLZ |
| Inflate | 36 | 27 |
| Compressing meta | 25 | 9 |
| Applying transactions | 38 | |
| Index runs | 24 | |
| Uploads | 16 | |
| The rest of the workers: merging records, parsing, requests, bucket files, the Go runtime | 134 | |
| Store; coordinator | 52; 7 | |
| **Total** | **586** | **339** |

## Live following

`sim run` reports both latencies, from the moment at which the simulated network closes a ledger, which it does every 5 s.
"Durable" is read from the status, so it includes up to two report intervals.

```sh
ledgersync sim run --scenario bench/scenarios/live.json --follow-ledgers 300
```

| Run | Ledgers | Figure | p50 | p99 | Goal |
|---|---|---|---|---|---|
| `live`, on 8 cores of a loaded machine | 300 | Queryable once synced | 23 ms | 74 ms | 100 ms |
| The runs of `standard` above, without mirror faults | 18 | Durable during the sync | 160 to 219 ms | At most 221 ms | 1 s |
| Those with faulty mirrors | 9 | Durable during the sync | 149 to 204 ms | At most **1,159 ms** | 1 s |

All figures are measured. A sync of `standard` spans only three live ledgers, so the last two rows give each run's median and the
overall maximum. One ledger of the 27 missed the goal.

## Comparisons

All figures are measured, as the median (range) of three alternating rounds. Core-seconds of `--compare` are those of the
whole machine, mirrors included.

### A queue of equal chunks

```sh
go run ./bench --compare queue --scenario scenarios/standard.json --chain chain --chunks 1500,480,160,60
```

The usual method replays equal chunks from a queue with retries, each from a cold snapshot, and merges the parts serially
by copying. Here it uses ledgersync's engine and writers, starts the newest chunks first, and must give the sync's content
digest. The chain is `standard` (2M ledgers, 10M transactions), with 30 workers and no faults. A whole sync takes
24.7 s (22.4-26.8) and fetches 3.0 GB.

| Chunks | Replay, s | Merge, s | Mirror GB | Replay gain | Merge gain | Total gain |
|---|---|---|---|---|---|---|
| 1,500 | 82.8 (79.2-84.6) | 12.9 (11.8-13.7) | 47.7 | 3.43 | 1.15 | **3.95** (3.39-4.30) |
| 480, one round | 33.3 | 12.6 | 16.5 | 1.24 | 1.38 | 1.71 |
| 160, one round | 22.9 | 12.8 | 6.7 | 0.86 | 1.56 | 1.33 |
| 60, the best of these | 21.5 (20.2-22.6) | 13.8 (13.0-16.6) | 3.7 | 0.87 | 1.64 | **1.55** (1.24-1.62) |

The replay gain is the queue's replay over the whole sync. The merge gain is its replay plus merge over its replay. The
goal of 2 is met against 1,500 chunks and **missed against the tuned count**: on one machine, snapshots are small and
large chunks borrow idle cores.

### stellar-archivist

```sh
go run ./bench --compare archivist --scenario bench/scenarios/decline.json
```

The chain has 128,000 ledgers, 640,000 transactions and a 388 MB archive. The HTTP mirror has 10 ms of emulated latency.
ledgersync has its default concurrency. stellar-archivist has `--skip-optional` and the best `-c` of 32, 128 and 512.

| Job | ledgersync, s | stellar-archivist, s | `-c` | Gain |
|---|---|---|---|---|
| `scan` against `scan --verify`, directory | 0.80 (0.78-1.00) | 5.55 (5.36-5.83) | 32 | **6.9** |
| The same over HTTP | 2.47 (2.43-2.49) | 4.52 (4.14-4.68) | 512 | **1.86** |
| `sync --engine none` against `mirror`, then `scan --verify` of the copy | 2.29 (2.20-2.65) | 7.30 (7.05-8.20) | 512 | **3.2** |

The goal of 2 is **missed over HTTP**, where `scan` has 128 requests in flight against 512. Its gain is 2.4 against
`-c 128`, and 7.0 against the default `-c 32`.

### Design alternatives

Seconds to synced with 30 workers. The ramp chain has 512,000 ledgers and 2.8M transactions. The burst chain has 1,024,000
ledgers and 4.9M transactions, 83% of them in 2% of the ledgers. The command is `bench/experiments/run.sh` of commit c0215de,
which has every alternative and a faster DEFLATE encoder than this version.

| Design | Ramp | Burst | Other cost |
|---|---|---|---|
| The default: recompute, split, segments of 256 | 6.8 (6.1-7.4) | 9.8 (9.5-11.1) | |
| [Download buckets and results](recompute-or-download.md) | 7.7 (7.5-10.4) | 11.7 (11.3-13.1) | 3.3 and 2.4 times the mirror bytes |
| [Speculative copies](split-or-speculate.md) | 7.1 (6.5-7.5) | 11.9 (11.3-12.2) | 19% more CPU on the burst |
| `--segment-ledgers 64` | 7.5 (6.6-11.3) | 10.0 (9.9-12.0) | |
| `--segment-ledgers 1024` | 6.4 (5.9-7.5) | 8.8 (8.8-9.3) | A crash repeats four times the work |
| [Boundaries derived from the headers](segment-size.md) | 6.5 (5.8-7.2) | 8.6 (8.5-8.6) | Every header is read first, which is not timed |

## Other commands

```sh
go run ./bench --compare commands --scenario bench/scenarios/waves.json    # or empty.json, short.json
```

Measured seconds, median (range) of three rounds, with 30 workers. Each round compares the export with the archive. No code
was tuned to the seeds or load curves of `waves` and `short`.

| Command | `waves`: 256,000 ledgers, 1.5M transactions, 1.5 GB | Its floor | `empty`: 256,000 ledgers | `short`: 1,023 ledgers |
|---|---|---|---|---|
| `sim generate` | 9.5 (8.9-9.6) | 1.5 | 0.71 (0.70-0.76) | 0.19 (0.16-0.20) |
| `sync` | 4.4 (4.1-4.5) | 1.75 | 1.07 (0.82-1.13) | 0.36 (0.35-0.43) |
| Restart, to synced | 0.25 (0.24-0.31) | 0.15 | 0.29 (0.25-0.32) | 0.19 (0.19-0.20) |
| `verify` | 2.2 (2.2-2.3) | 0.64 | 0.41 (0.40-0.44) | 0.10 (0.10-0.10) |
| `export` | 4.1 (3.8-4.3) | 0.59 | 0.86 (0.78-0.92) | 0.22 (0.21-0.24) |

The floors are computed from the rates that `--floor-only` prints, on 32 cores. `generate` signs (at an assumed 15 µs),
hashes and deflates. `verify` and `export` inflate and hash the archive, and `verify` also hashes the meta. A restart needs
at least a process start and etcd's first write, which also bound the syncs of `empty` and `short`.

`generate` is limited by closing ledgers in order on one core; `standard` takes 60 s (one run). `export` makes one request
and creates one file for each file of the archive.

## Mirror-bound

Five mirrors of 20 Mbit/s and one of 10, all but one faulty, 30 workers, and two worker crashes. The floor is the 2,966 MB
needed over the sum of the bandwidths, 215.7 s; it counts the capacity that bad copies use as usable.

```sh
ledgersync sim run --scenario scenarios/mirror-bound.json --chain chain --no-data-check --report report.json
```

| Figure | Goal | Median of 3 runs | Range |
|---|---|---|---|
| Time to synced | | 235.3 s | 231.3 to 236.0 s |
| Time over the floor | At most 1.2 | 1.09 | 1.07 to 1.09 |
| Bytes fetched over bytes needed | At most 1.15 | 1.07 | 1.06 to 1.08 |

Measured at commit 4d8ccfd on 8 cores of a loaded machine, with emulated bandwidth caps and the node on tmpfs. Every run gave the content digest of
a run without faults. Over a third of the needed bytes are the start snapshots of the 30 workers.

## Queries

```sh
ledgersync sim generate --scenario scenarios/dense.json --output chain
scripts/benchmark-queries.sh chain node warm --duration 5s --seed 1    # or cold; the first run syncs the node
COORDINATORS=3 scripts/benchmark-queries.sh chain cluster kill --duration 5s
ledgersync sim bench --chain chain --node http://127.0.0.1:8000        # any running node that is not following
```

| Part | Method |
|---|---|
| Load | 5,000 RPC requests a second: 75% `getTransaction`, 19% `getTransactions` of 200, 6% `getLedgers` of 10. Also 250 past balances a second |
| Keys | Zipf 1.1 over all transactions of the chain, scattered by hash. A page starts at its transaction's ledger. A past balance is that of its source account, at the next of six checkpoints |
| Timing | Poisson arrivals that do not wait for replies. Latency runs from the scheduled time to the last byte, retries included |
| Check | Each reply is hashed. Each distinct request is then repeated, and that reply is compared with the archive, balances and trust lines with its buckets. Meta is compared with `/v1/ledgers` |
| Warm | The node's files are in the page cache, and 3 s of load precede the measurement |
| Cold | A new process, with the node's files evicted from the page cache, measured from its first request. In the few seconds before that, the store preloads its index filters. The virtual disk's host may still cache the files |
| Kill | As warm, with three stores and two replicas on tmpfs, and SIGKILL for one store after 2 s. `sync` restarts it, and the client repeats the requests that it lost |

Measured on an otherwise idle 32-core AMD EPYC virtual machine that also ran the client, with MinLZ-compressed segments and
every reply correct. Cells are the p99 in ms: the median and range of three runs of 5 s, with seeds 1 to 3. Bold misses the goal.
The standard chain has 2 million ledgers; the smallest is its scenario with 200,000 ledgers and 50,000 accounts.

| Chain | Mode | Coordinators | `getTransaction` | 200 transactions | 10 ledgers | Past balance |
|---|---|---|---|---|---|---|
| Goal | | | 10 | 30 | 75 | 20 |
| 200,000 ledgers | Warm | 1 | 5.4 (4.7-5.6) | 8.5 (6.7-10.1) | 5.7 (4.5-6.1) | 3.7 (3.7-5.0) |
| 200,000 ledgers | Cold | 1 | 5.9 (5.8-6.1) | 12.2 (10.4-12.7) | 7.1 (6.6-7.5) | 5.2 (4.9-5.2) |
| Standard | Warm | 1 | 5.6 (5.1-6.3) | 9.6 (7.9-10.4) | 7.7 (5.3-8.0) | 4.5 (3.9-6.0) |
| Standard | Warm | 3 | 7.0 (6.1-7.5) | 11.1 (10.9-11.5) | 7.7 (7.1-8.6) | 4.8 (4.6-6.8) |
| Standard | Cold | 1 | 6.1 (5.7-7.5) | 13.9 (13.4-13.9) | 8.3 (7.3-8.4) | 9.1 (8.6-11.6) |
| Standard | Cold | 3 | 7.2 (6.7-7.9) | 13.8 (12.3-15.2) | 8.0 (8.0-9.5) | 8.8 (8.5-9.9) |
| Standard | Kill | 3 | 8.4 (8.0-**10.9**) | 20.2 (16.1-20.3) | 10.8 (9.6-12.0) | 12.4 (9.8-15.8) |
| Dense | Warm | 1 | 6.2 (6.0-6.3) | 7.6 (7.5-8.1) | 17.5 (16.5-17.9) | 5.1 (4.5-5.7) |
| Dense | Warm | 3 | 7.7 (6.7-7.9) | 9.7 (8.3-9.9) | 18.6 (17.2-18.9) | 6.1 (5.4-7.7) |
| Dense | Cold | 1 | 7.5 (6.2-8.0) | 9.8 (8.7-10.3) | 21.0 (18.9-21.5) | 10.2 (9.5-12.4) |
| Dense | Cold | 3 | 9.6 (7.3-**11.7**) | 12.2 (9.4-14.8) | 22.1 (20.1-24.4) | 10.6 (10.2-13.4) |
| Dense | Kill | 3 | **10.6** (8.2-**10.8**) | 15.9 (14.8-17.5) | 30.9 (24.9-45.5) | 15.4 (11.8-19.3) |

- **Ten times the history** adds at most 0.3 ms to the median of a lookup by hash (1.5 ms) and 0.9 ms to that of a past balance.
  [format.md](../docs/format.md) projects the index to 5.6 billion transactions.
- **One store** uses 3 to 7 cores and peaks at 1.3 to 1.7 GiB on every chain, with the default `--cache-mb`.
- **Three coordinators** add 0.8 ms to the median of an RPC call on loopback: its reply names the latest ledger, which the
  leader confirms with a quorum. Separate machines add two network round trips.
- **The dense cold rows vary between runs.** A series at commit b02326a, on another machine of the same type, missed the goal for
  `getTransaction`: 11.8 (11.0-15.0) with one coordinator and 10.3 (8.5-15.7) with three. One past balance p99 was 20.1.
- **The kill** made the client repeat 9 to 33 of about 26,000 requests, and the slowest took 191 ms.
- A page of 10 dense ledgers is 5 MB, and all replies together are 1.9 GB a second, so a network below 16 Gbit/s limits this mix first.

`--mix rest --per-second 1000` measures the other endpoints, here with one coordinator. They have no goal. A history page is
checked for its envelopes, their order and its first ledger's transaction, not for later omissions.

| Chain | Mode | `/v1/transactions` (70%) | `/v1/ledgers` (20%) | History page of 50 (8%) | `/archive/` transactions file (2%) |
|---|---|---|---|---|---|
| Standard | Cold | 3.0 (2.9-3.0) | 3.1 (2.8-3.5) | 15.3 (14.5-18.7) | 11.3 (9.7-11.4) |
| Dense | Warm | 5.1 (4.6-5.2) | 7.0 (6.0-7.7) | 18.5 (17.5-19.6) | 105 (74.4-127) |
| Dense | Cold | 6.1 (5.9-7.4) | 7.9 (6.9-8.4) | 28.5 (24.6-30.0) | 136 (124-140) |

A transactions file is compressed on request, which takes 45 ms for a dense checkpoint. The dense rows for warm RPC, the kill
and the cold `rest` mix are of commit b02326a, and the others of 1806c06. Their query paths differ only in readahead and prefetch hints.

## 200 workers on one machine

```sh
ledgersync sim run --scenario scenarios/slow-engine.json --chain chain --no-data-check
go test -run '^$' -bench . -benchtime 1x ./internal/coordinator/scaletest
```

With replay **emulated** at six weeks for 48M ledgers, ten worker crashes and faulty mirrors, one run on 18 cores took 833 s:
1.10 times its floor of 756 s, against a goal of 1.2. It fetched 1.14 times the needed bytes and redid 12 segments. The three
coordinators together used 0.68 cores, and the largest 180 MB. A live ledger was durable after 0.6 s at the median, and 48 s at most.

The second command drives three real coordinators with 1,000 simulated workers, which commit the 187,500 segments of 48M
ledgers in under a minute. Measured, three runs:

| Figure | Result |
|---|---|
| Failover midway, until the status answers | 0.9 to 1.2 s |
| Failover when synced, until the status is `synced` | 1.7 to 2.4 s |
| All three catalogs deleted, until the status is `synced` | 2.2 to 2.7 s |
| Leader | 1.0 to 2.2 cores; 0.5 GB, or 1.3 GB after it took over midway |

## Separate machines

Measured on 201 AMD EPYC virtual machines: workers with 1 core and 4 GiB, stores with 4 cores, 3
coordinators with 2, and 6 mirrors and one client with 8. The processes were started as in
[Configuration](../docs/configuration.md), and `sim check` sent 500 queries a second. Time runs from the start of
the processes, on empty disks, to synced.

Traffic passed through tunnels that use each machine's own cores, so it was slower than on a real network. Processors
differ by up to a factor of two, and the host took up to 1.7 of a store's 4 cores. Equal runs differ by about 2 s.
The [journal](multi-machine.md) has the raw reports, unfinished runs included.

### Scaling

Measured at commit 2d5e0ab. The chain is the standard one: 2M ledgers and 10M transactions. The mirrors have latency and no
faults. The floor is the larger of two times, from rates measured on the same machines:

- Workers: 197 core-seconds of [minimum work](#the-benchmark) with MinLZ instead of deflate, plus 54 to send 12.4 GB once at 230 MB/s, over their number.
- Stores: 12.4 GB for each replica, at what they receive and write: 251 to 461 MB/s each, 289 on average. Mirrors and disks were not a limit.


| Workers | Stores | Seconds, measured | Floor | Goal: 1.5 times the floor plus 3 s | Mirror GB |
|---|---|---|---|---|---|
| 10 | 16 | 67.6 | 25.1 | 40.7, missed | 2.5 |
| 25 | 16 | 27.7 | 10.0 | 18.1, missed | 3.0 |
| 50 | 16 | 19.1 | 5.4 | 11.1, missed | 3.4 |
| 100 | 16 | 13.6 | 5.4 | 11.1, missed | 3.8 |
| 175 | 16 | 13.8, 14.1, 14.8 | 5.4 | 11.1, missed | 4.3 |
| 175 | 4 | 27.8 | 19.1 | 31.6, met | 3.5 |
| 175 | 1 | 56.8 | 38.9 | 61.4, met | 2.7 |

Up to 50 workers their cores are the limit. At 10, the worker processes use 449 core-seconds, the tunnels and the kernel 108 more,
the host takes 95, and 21 are idle. From 100 the stores are the limit, and 175 workers are no faster than 100. At 175, start-up
takes 1.6 s, snapshots 6 s, uploads 5 s and the tail 1.5 s. One slow store delays all snapshots: while the host took most of a core
from one, 175 workers needed 17.4 to 17.6 s, 100 needed 18.4 and 50 needed 20.9. The table is from after its replacement.

| Other runs | Workers | Seconds | Floor |
|---|---|---|---|
| Dense chain (20M transactions, 512 MiB a worker), measured | 175 | 34.7, 35.0, 41.3; 39.7 with the slow store | 7.6 |
| 10 stores with links capped at 450 Mbit/s, measured | 60 | 59.4, 60.0, 61.3 | 44.3 |
| Replay **emulated** at six weeks for 48M ledgers, with faulty mirrors, 9 workers killed and 2 lost, at commit 1e8351f | 175 | 929 | 864 |

The dense chain's floor leaves out 60 GB of snapshots, which take its first 22 s. Its slowest segment then takes one worker 12 to 15 s.

### Faults

One measured run each at commit 1e8351f, with 175 workers, 16 stores and faulty mirrors. Faults start at about 6 s, under full load. Every
run gave the content digest of a run without faults. Latency is over the whole sync, while the stores are saturated.

| Fault | Seconds to synced | Query p99, s | Violations in the recorded history |
|---|---|---|---|
| None, and no mirror faults; three runs | 15.0 to 15.5 | 0.8 | 0 |
| 9 workers killed, back after 2 s | 16.6 | 0.9 | 0 |
| Power loss on 9 workers, back after 3 s | 16.5 | 1.3 | 0 |
| Leader killed; new leader after 0.5 s | 17.9 | 0.8 | 0 |
| Leader paused for 6 s; new leader after 1.3 s | 16.3 | 2.1 | 0 |
| Leader cut off for 8 s; new leader within 2.7 s | 15.4 | 2.2 | 0 |
| Power loss on one store, back after 3 s | 17.0 | 0.9 | 0 |
| Power loss on all stores and coordinators at 10 s, back after 6 s | 38.4 | 3.0 | 0 |
| One store destroyed; its empty replacement joins after a minute and is refilled in 3 s | 18.6 | 0.4, over 80 s | 0, with all data read back |
| 35 workers cut off for 15 s | 18.9 | 1.1 | 0 |
| Mirrors at an 80 ms round trip that lose 1% of what they send, throughout | 21.0 | 1.1 | 0 |
| 87 of the workers join late | 16.4 | 0.7 | 0 |
| Clocks moved by an hour, either way, on the leader and 7 other machines | 15.1 | 0.9 | 0 |

A power loss drops the writes that were not synced. The other histories were checked with `sim check --recorded-only`.

### Following with two workers

At commit 1e8351f, a dense node with 4 stores synced in 63 s and released all workers but two. It then followed for 38 minutes at a ledger
every 5 s, the first 31 under 100 queries a second. The follower was killed after 10 minutes, and a store was destroyed
after 14 and replaced by an empty one. The 222,000 replies had a linearizable watermark and a p99 of 151 ms. `sim check`
then read all data back and found no violation.

| Measured | Result |
|---|---|
| Lag behind the network | Median 0.1 s; apart from the next row, at most 0.9 s |
| Lag when the follower was killed and the standby took over | 1.9 s, for one ledger |
| Lag while the store was away | At most 0.4 s; its 9 GB were refilled in 49 s |
| Memory of the leader and of the follower | About 35 MiB, and 190 to 360 MiB |
| Memory of a store | Grows to 1.5 GiB in 8 minutes while its 512 MiB cache fills, and stays there; 1.8 GiB during the check |
| Files and descriptors of a store | 370 to 800 files, which rise and fall with the short segments, and 320 to 570 descriptors |
