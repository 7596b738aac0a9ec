# Checks of the correctness fixes

All ran on commit 210aac5, as processes on one machine with 32 cores.

| Check | Result |
|---|---|
| A record of clients' requests, with a checker that a model wrote as an independent tester: meta sources, clones, backups and restores | 12 runs, 72,301 requests and 402 faults, without a violation. The checker detected five planted violations |
| The 69 named scenarios and seeds 1 to 300, 14 at a time | **368 of 369 passed**, with 1,426 process faults. Seed 117 failed, and was not run again |
| `scenarios/many-workers.json`: 100 workers and 8 stores, with emulated replay time | Passed |
| `public` with its faults | Synced and following. The content digest of ledger 399,999 is that of 3652da2 |
| `testdata/upgrades/upgrade_matrix.py`, from b07d963, 3b8b471, 3652da2 and e56eedc | Passed |
| `go test ./...` and `demo` on a fresh clone without reference data | `demo` passed. [Two tests failed](bugs/flaky-port-and-hedge.md), and have been changed since |
| `testdata/bugs/run` | 329 of 353 scripts were right, and the other 24 were those of `open.txt`. All 353 controls passed |

The record does not cover scale, the times of failovers, caps of sources, execution against stellar-core, power loss, access, limits of requests, S3 or `--reform`.
It compares account history, events, CSV and contract meta only with a fault-free node of the same binary.

In seed 117 the worker's fault missed its `commit` stage, which is [the known race of the harness](fault-campaign.md). The hold of that stage then delayed
the stores' messages through a failover, which showed [a bug of the handover](bugs/campaign-delayed-stores-rotate-leadership.md).

## After the later fixes

| Check, on the product code of bf496cc1 | Result |
|---|---|
| The 69 named scenarios, 16 at a time | All passed, with 157 process faults |
| The upgrade matrix, from b07d963, 3b8b471 and 3652da2 | Passed |
| `testdata/bugs/run`, 14 at a time | 354 of the 356 scripts outside `open.txt` were right. One timed out under that load, and passed three runs afterwards. The other shows [a slow sync beside a slow lake](bugs/slow-lake-delays-sync.md) |

A second record of clients' requests ran on fc031888, before those fixes: 22 runs, 150,943 requests and 1,440 faults, without lost data, a wrong answer or a falling watermark.
The 300 seeds, the 100 workers, the controls of all scripts and the timings were not repeated.

## Timings

[Cost of the correctness fixes](#cost-of-the-correctness-fixes), below, has those of 210aac5. An earlier series by the same method had one run with slow queries, which did not recur and is unexplained:

| Figure | 3652da2 | e56eedc |
|---|---|---|
| `sim run` of `public` with its faults, seconds to synced | 38.6 (32.1-41.1) | 34.3 (33.3-38.7) |
| `sync` of `public` from a directory, seconds | 31.1 (30.1-34.6) | 32.9 (32.3-36.0) |
| Clone of `public`, seconds | 21.2 (19.4-23.6) | 22.5 (19.0-23.8) |
| Its first backup, seconds | 11.3 (10.5-11.5) | 10.9 (10.7-13.2) |
| Its restore, seconds | 18.5 (17.6-21.3) | 17.1 (13.5-20.8) |
| Warm queries on `standard`: p99 of `getTransaction`, ms | 7.7 (7.4-8.6) | 8.7 (8.7-**28.6**) |
| p99 of 200 transactions, ms | 19.0 (17.1-19.2) | 19.9 (18.4-**51.4**) |
| p99 of 10 ledgers, ms | 8.8 (7.9-8.9) | 9.9 (8.9-29.9) |
| p99 of a past balance, ms | 6.3 (6.1-8.3) | 8.3 (7.9-**21.3**) |
| Cores of the store under that load | 7.1 (6.8-7.3) | 7.5 (7.5-8.7) |

## Cost of the correctness fixes

Commit 210aac5 and the fourth version (3652da2) each ran three times, alternately, on disk and with the scenarios' own seeds. The commands are those of the manual's page on performance. Cells are the median and range.

| Figure | 3652da2 | 210aac5 |
|---|---|---|
| `sim run` of `public` with its faults, seconds to synced | 31.6 (30.8-40.8) | 32.0 (30.6-32.6) |
| `sync` of `public` from a directory, seconds | 31.3 (29.7-36.2) | 31.3 (30.1-34.0) |
| Clone of `public`, seconds | 21.5 (21.1-21.6) | 22.0 (13.9-23.3) |
| Its first backup, seconds | 10.6 (8.2-11.7) | 11.0 (10.8-11.9) |
| Its restore, seconds | 19.2 (16.8-21.2) | 16.1 (12.3-21.8) |
| Warm queries on `standard`: p99 of `getTransaction`, ms | 7.1 (7.1-7.2) | 7.4 (7.4-7.5) |
| p99 of 200 transactions, ms | 16.4 (16.3-17.3) | 17.2 (17.1-17.8) |
| p99 of 10 ledgers, ms | 8.0 (7.9-8.0) | 8.1 (7.8-9.2) |
| p99 of a past balance, ms | 6.9 (5.8-6.9) | 7.0 (6.7-7.0) |
| Cores of the store under that load | 6.9 (6.8-7.1) | 7.0 (7.0-7.1) |
