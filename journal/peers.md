# Against stellar-core and Horizon

## Problem

Two model-written reviews measured ad0d03ff against the programs that operators use today. It replayed 6.0 times as many transactions a core-second as stellar-core in memory,
and 10.8 times as many as stellar-core with its default database. Horizon took 10.2 times its CPU time and 9.9 times its disk space. The format, the coordinator and the store
have changed since, so both comparisons were repeated on new chains. ad0d03ff ran again as the control. Every figure here is measured.

## Result

Ratios are of the medians of three runs.

| The peer's cost over ledgersync's | The reviews, ad0d03ff | Now, ad0d03ff | Now, 6b1da255 | The peer's best run over the worst of 6b1da255 |
|---|---|---|---|---|
| CPU time of stellar-core in memory, one core | 6.0 | 5.9 | **5.7** | 3.7 |
| CPU time of stellar-core with SQLite, one core | 10.8 | 11.1 | **10.7** | 7.1 |
| CPU time of Horizon | 10.2 | 9.8 | **10.2** | 9.4 |
| Disk space of Horizon | 9.9 | 9.9 | **18.4** | 18.4 |

- **Only the disk ratio changed.** [Format 3](ledger-codec.md) stores 350 bytes for a transaction, where ad0d03ff stores 653. Horizon's size is the same as before.
- The CPU ratios differ by less than the runs of one program do. In the five replay configurations, the median of 6b1da255 was 0.96 to 1.09 times that of ad0d03ff.
  It was higher in four of them, so a cost of a few percent is possible, but these runs cannot resolve it.
- The earlier 6.0 and 10.8 divided ledgersync on one core by stellar-core with eight cores allowed. Here both have the same single core.
  The earlier definition, with six cores for stellar-core, gives 5.8 and 11.3.
- One core is ledgersync's best case. On six cores, against six in-memory ranges of stellar-core, the CPU ratio is 4.4 on the small chain and 4.9 on the large one.
  The ratios of wall time are 4.7 and 5.2; the review had 4.2 and 5.4 on eight cores.
- No result disagreed: ledger hashes, content digests and 18,245 replies of Horizon were equal.

## Machine and versions

One virtual machine with 32 Intel Xeon cores (model 207, 2.3 GHz, SHA-NI, AVX-512), 125 GiB and a virtual disk. All data fit in the page cache.
Each run was pinned to the same one, four or six cores. Builds and tests ran on the other cores, with a load average of 37 to 205 during replay and ingestion, and 140 to 268 during the queries.
They share caches and memory bandwidth with the measured cores, which is the likely reason that identical runs differ by up to 43%.

| Program | Version |
|---|---|
| ledgersync | 6b1da255 and ad0d03ff, with default settings: one coordinator, one store, one replica |
| stellar-core | v19.14.0 (5664eff4), unchanged; g++ 12.2 with `-O2`, without tests or PostgreSQL. Its pinned commit of libsodium was not available, so it links Debian's 1.0.18 |
| Horizon | 3dce4ace (v30.0.1 and 11 commits), unchanged, with PostgreSQL 18.6 |

CPU time is user and system time, with child processes. It agrees with the busy time of the pinned cores in `/proc/stat` within 2%.
The exceptions are the six runs of a single stellar-core on six cores, where the cores were up to 15% busier than the process.
The programs ran alternately, from empty directories and local files, in a network namespace with only loopback. Cells list the three runs in their order.

## Chains

All have `"mix": "public"`, `"zipf": 1.1` and `"failed_tx_fraction": 0.35`. The counts end at the last checkpoint.

| Chain | `seed` | `ledgers` | `accounts` | `load` | Protocols | Transactions | Last checkpoint and its hash |
|---|---|---|---|---|---|---|---|
| Small | 60317 | 1,536 | 20,000 | 80 | 19 | 122,773 | 1535, `e9f83fce` |
| Large | 60318 | 3,072 | 1,000,000 | 200 | 19 | 610,461 | 3071, `6bbfbf55` |
| History | 60319 | 20,000 | 150,000 | `[[0, 4.5], [0.42, 27], [0.62, 72], [1, 108]]` | The `upgrades` of `public-small.json` | 1,010,143 | 19967, `8c84b47c` |

The history chain is the review's with another seed. The review's two scenarios for stellar-core were not kept. These have their account counts and nearly their transaction counts,
but the number of ledgers, the skew, the share of failures and the mix of the large chain are my choices.

## stellar-core

```sh
ledgersync sync --data node --mirror chain/archive --trusted-hashes chain/trusted-hashes.json --exit-when-synced
stellar-core new-db && stellar-core catchup LAST/max --trusted-hash HASH    # default: SQLite
stellar-core catchup LAST/max --trusted-hash HASH --in-memory               # with DISABLE_XDR_FSYNC=true
```

stellar-core had `HTTP_PORT=0`, no peers, and `cp` as the archive's `get` command. "Six ranges" is six processes, each with `catchup END/COUNT` on a sixth of the chain.
Every run of either program ended at the generator's hash, and so did every range. Both versions of ledgersync gave one content digest for each chain.

The small chain:

| Program | Cores | Wall seconds | Core-seconds | Transactions a core-second, median | Largest process, MiB |
|---|---|---|---|---|---|
| stellar-core, default | 1 | 76.9, 66.6, 59.3 | 68.7, 59.7, 52.9 | 2,060 | 152 |
| stellar-core, in memory | 1 | 32.5, 33.1, 28.2 | 31.9, 33.0, 27.6 | 3,850 | 50 |
| ledgersync ad0d03ff | 1 | 5.50, 6.37, 5.49 | 5.34, 6.27, 5.40 | 22,700 | 346 |
| ledgersync 6b1da255 | 1 | 7.50, 5.90, 5.57 | 7.45, 5.58, 5.49 | 22,000 | 343 |
| stellar-core, default | 6 | 65.6, 67.4, 74.0 | 61.6, 63.1, 69.4 | 1,950 | 151 |
| stellar-core, in memory | 6 | 29.4, 31.4, 28.1 | 32.2, 33.9, 30.3 | 3,820 | 50 |
| stellar-core, six ranges, default | 6 | 14.2, 14.9, 14.7 | 65.8, 70.9, 68.2 | 1,800 | 65 |
| stellar-core, six ranges, in memory | 6 | 6.48, 6.72, 7.91 | 31.7, 32.7, 40.9 | 3,750 | 46 |
| ledgersync ad0d03ff | 6 | 1.58, 1.38, 1.33 | 6.83, 6.85, 6.33 | 18,000 | 239 |
| ledgersync 6b1da255 | 6 | 1.36, 1.43, 1.52 | 6.97, 7.47, 8.14 | 16,400 | 231 |

The large chain:

| Program | Cores | Wall seconds | Core-seconds | Transactions a core-second, median | Largest process, MiB |
|---|---|---|---|---|---|
| ledgersync ad0d03ff | 1 | 22.5, 22.4, 25.9 | 22.3, 22.3, 25.7 | 27,400 | 796 |
| ledgersync 6b1da255 | 1 | 23.5, 23.6, 25.7 | 23.4, 23.6, 25.5 | 25,900 | 712 |
| stellar-core, six ranges, in memory | 6 | 26.2, 29.4, 35.8 | 138.6, 156.6, 196.0 | 3,900 | 511 |
| ledgersync ad0d03ff | 6 | 5.63, 5.35, 5.95 | 31.5, 29.8, 33.0 | 19,400 | 636 |
| ledgersync 6b1da255 | 6 | 5.64, 4.91, 6.73 | 31.8, 25.8, 36.8 | 19,200 | 606 |

The work differs. In memory, stellar-core emits no meta and keeps no history, and nothing merges its ranges. ledgersync stores and indexes every ledger with its meta, and uses more memory.
This is stellar-core of 2023, on generated classic transactions whose state fits in memory. Newer releases, BucketListDB, PostgreSQL and contracts were not measured.

## Horizon

```sh
ledgersync export --node NODE --format data-lake --output lake --ledgers-per-batch 64
horizon db init
horizon db reingest range 2 19967 --ledgerbackend datastore --datastore-config datastore.toml --parallel-workers 16
INGEST=false horizon serve
```

The datastore was `Filesystem`, with `buffer_size = 8` and `num_workers = 2`. Path finding, submission, rate limits and the archive cache were off.
PostgreSQL was tuned for a bulk load, in Horizon's favour: `shared_buffers=4GB`, `work_mem=64MB`, `wal_level=minimal`, `synchronous_commit=off`, `full_page_writes=off`,
`wal_compression=lz4`, `max_wal_size=1GB`, `jit=off` and the C locale. 6b1da255 exported the lake of the history chain, which has 401 MB. The export is not timed.

### Ingestion, on four cores

| Program | Wall seconds | Core-seconds | Bytes a transaction: database or store | The node's whole directory |
|---|---|---|---|---|
| Horizon and PostgreSQL | 145.4, 129.6, 139.7 | 535.0, 480.8, 521.4 | 6,452 |  |
| ledgersync ad0d03ff, replay | 13.6, 11.6, 15.0 | 53.4, 44.8, 58.4 | 653 | 889 |
| ledgersync ad0d03ff, `--engine meta` | 11.8, 13.4, 12.6 | 45.5, 52.2, 48.8 | 653 | 872 |
| ledgersync 6b1da255, replay | 13.2, 13.2, 12.2 | 51.3, 51.4, 47.5 | 350 | 492 |
| ledgersync 6b1da255, `--engine meta` | 12.8, 11.9, 15.0 | 49.2, 46.4, 58.8 | 350 | 493 |

PostgreSQL used 43% of Horizon's CPU time. Its size is `pg_database_size`, without the WAL. Horizon logged no warning, and had every ledger and transaction and the last hash.
The disk ratio counts the store's directory, as the review did. The node's directory also has the workers' bucket cache; with that, the ratio is 13.1.

The work differs here too. Horizon gets finished meta, executes nothing and builds no state. It stores effects and trades, which ledgersync does not serve.

### Queries, on four cores

The review compared Horizon with `/v1/`, since ad0d03ff has no `/horizon`. Now both got the same requests. Horizon's database was warm, after `VACUUM ANALYZE`, and the node was restarted for each round.
Each cell is three runs of 3 s after a warm-up, without compression. No request failed. The load generator shared the four cores. Core-ms include PostgreSQL, or every process of the node.

Pages are the newest 50 records of one of the 2,645 accounts with at least 50 payments, drawn uniformly. "First request" asks for each of those pages once, directly after the restart, so the store's cache is empty.
The random accounts are 50,000, with 2.5 payments in a page on average, and some of them repeat.

| Request | Program | p50 ms, one client | p99 ms, one client | Requests a second, eight clients | Core-ms, eight clients |
|---|---|---|---|---|---|
| Transaction by hash | Horizon | 1.23, 1.49, 1.60 | 2.53, 2.56, 2.86 | 3058, 2721, 2373 | 1.00, 1.13, 1.26 |
|  | ledgersync | 0.45, 0.62, 0.59 | 0.74, 0.96, 0.94 | 9676, 7869, 7444 | 0.30, 0.37, 0.39 |
| Ledger | Horizon | 0.78, 0.94, 1.04 | 1.29, 1.77, 1.45 | 5871, 4919, 4001 | 0.50, 0.58, 0.71 |
|  | ledgersync | 0.71, 0.90, 0.89 | 1.75, 2.08, 2.00 | 5298, 4792, 4001 | 0.58, 0.65, 0.77 |
| 50 payments, first request | Horizon |  |  | 373, 362, 305 | 8.8, 9.4, 10.4 |
|  | ledgersync |  |  | 476, 501, 401 | 7.9, 7.4, 9.3 |
| 50 payments, repeated | Horizon | 6.8, 8.2, 8.7 | 11.3, 12.7, 13.6 | 376, 336, 304 | 8.7, 9.8, 10.4 |
|  | ledgersync | 1.50, 1.63, 1.81 | 2.25, 2.32, 2.50 | 2233, 2309, 2159 | 1.34, 1.30, 1.35 |
| The same with `join=transactions` | Horizon | 42.0, 44.4, 53.5 | 62.8, 65.8, 66.1 | 82, 61, 68 | 42.4, 54.5, 50.3 |
|  | ledgersync | 6.7, 6.6, 8.4 | 13.8, 15.2, 19.4 | 247, 253, 197 | 15.1, 14.5, 18.8 |
| 50 transactions | Horizon | 41.0, 51.9, 44.6 | 67.6, 66.1, 65.5 | 74, 69, 76 | 47.6, 48.6, 45.2 |
|  | ledgersync | 7.4, 8.0, 8.0 | 21.8, 22.9, 18.6 | 220, 198, 218 | 17.1, 18.6, 17.0 |
| Payments of random accounts | Horizon | 2.83, 2.98, 3.05 | 8.2, 9.1, 9.0 | 1358, 1223, 1277 | 2.33, 2.62, 2.48 |
|  | ledgersync | 1.00, 1.17, 1.17 | 2.83, 2.85, 3.46 | 4779, 3749, 3854 | 0.55, 0.71, 0.68 |

Horizon had 1.6 to 2.2 times the throughput of ad0d03ff for comparable account pages. Now ledgersync has 1.3 times Horizon's for a first page of payments, and 2.9 to 6.7 times for the other account pages.
**A ledger is no faster than from Horizon**: it takes 12% more CPU time, and its p99 is 2.0 ms against 1.5. Horizon indents its JSON, so its pages of payments are 29% larger.

### Replies

Status and parsed JSON were compared field by field, after removing `/horizon` from links. **All 18,245 replies, with 234,772 records, were equal**, at 432b497e and again at bf92d7a1. All had status 200.

| Requests | Replies |
|---|---|
| A transaction, a ledger and an operation | 3,000 each |
| Payments of every account with at least 50; of random accounts | 2,645; 3,000 |
| The first 50 operations of an account, with failed ones | 2,000 |
| `/operations`, `/payments` and `/transactions` from random cursors, in both orders, with and without failed ones | 1,000 |
| Transactions of an account; its payments with `join=transactions` | 300 each |

As a control, the comparison function reported a changed value, a missing field, a longer list and a changed type. Horizon ingested our meta, so this checks the API and the indexes, and not the meta.
Errors, streams, state routes and protocols after 19 were not compared here; [Horizon's API](horizon-api.md) has the recorded replies for those.

## Other runs

ledgersync's side ran again at bf92d7a1, with the same hashes and digests. Its medians were 5.47 core-seconds for the small chain on one core, 26.6 for the large chain on six, and 48.7 for the history chain.
A page of 50 transactions took 21.1 core-ms there, against 17.1 above, which looked like a regression. Alternating the two commits gave 16.9, 16.6 and 17.8 for 6b1da255, and 18.6, 16.2 and 18.9 for bf92d7a1. The ranges overlap.

Trial runs before the series are not in the medians. stellar-core's six ranges of the small chain took 26.5 core-seconds in memory and 58.1 with SQLite, and Horizon took 493 while a compiler shared its cores.
Both of stellar-core's times are below all three of its measured runs, which shows how much the load moves these figures.

## On the last commit

Only ledgersync's side was repeated, three times, at 5bea5c3d and a load of about 15. Against the peers' medians above, the CPU ratios were 5.8 and 10.8 for stellar-core and 11.6 for Horizon, with the same hashes and digests.
The machine was less busy than for the peers, so the manual keeps the alternated figures.
