# Check of upgrades and installation

This check ran after the store and the coordinator were split into packages. It found no lost data, no wrong answer and no defect of the product.
The changelog lacked two upgrade steps. Everything ran on 6 cores of a 32-core machine, whose load average was about 70 to 190.

## Nodes and backups of earlier releases

| Check | Commit | Result |
|---|---|---|
| `testdata/upgrades/upgrade_matrix.py`, from b07d963, 3b8b471, 3652da2 and ad0d03ff | 7b6c9ee9, 5b9190b3 | 22 of 22 cases passed on each |
| The same with `--kill` | 7b6c9ee9, 5b9190b3 | 22 of 22 cases passed on each, with 128 kills |
| The same with `--engine-none`, and with `--sigterm` | 5b9190b3 | 22 of 22 cases passed with each |
| `TestNextNodeReplacesTheRelease` | 7b6c9ee9, 5b9190b3 | Passed |
| Nodes and backups of the three later releases, with protocols 1 to 30 and a data lake | ab6e0411 | All 6 have the content digest and the 96 replies of a new node |
| Nodes of 3652da2 and ad0d03ff with 300 segments, and with a bucket in `objects/` | 5b9190b3 | All 4 kept their digest and their last buckets, and one account's statement, history and balances |
| A following cluster of ad0d03ff with 3 coordinators and 3 stores | 7b6c9ee9 | It kept its watermark, its digest, its changed settings and an added mirror |
| A cluster of ad0d03ff that was configured by count, with the default store names, after SIGKILL | 7b6c9ee9 | It starts without `--name` |

`--kill` is new. It uses strace to kill a process as it enters one system call on one path, so the kill cannot miss its step as a timed one can.
The steps are the writes of the configuration, the identity and the record, the rename of a converted segment, and the deletion of the earlier file.
A step that is never reached is an error of the script. Its first version failed that way, because `upgrade` writes the configuration before the identity, and the script assumed the reverse.

## The manual of ad0d03ff

Both binaries served a copy of one node, with 1,535 ledgers and 7,645 transactions of protocols 1 to 19.

| Compared | Count | Differences, apart from additions, wording, versions, sizes and times |
|---|---|---|
| Flags in `--help`, summed over the 44 commands | 485 | The six that the changelog removes, and the defaults of `store --name`, `sim mirror --lake` and `sim model`. `coordinator --stores` is hidden, and still accepted |
| Operations in `openapi.json`, with their parameters and fields | 25 | None |
| Replies of `/v1/`, `/rpc` and `/archive/`, with their headers and with the earlier cursors | 3,380 | `is_authorized` of pool shares, which the changelog lists. The cursor of holders has a suffix, and the earlier form still works. `node_id` of the clone manifest changes |
| Commands, with their output and exit code | 53 | A comment below the header of an account file is refused, which the changelog lists |
| Files of an exported archive and lake, and a proof | All | None |
| Names of metrics and alerts, and fields of the JSON reports | All | None |
| Scenario files | 81 | All are accepted |

The new binary also verifies the earlier proof, and accepts the earlier backup and exports as its output. On the upgraded cluster, these procedures of the earlier manual worked:

- changing settings and mirrors;
- replacing the disk of a store, of a coordinator, and of all coordinators;
- draining a live and a dead store, and canceling a drain;
- changing the secret, and the addresses of all coordinators, which no longer needs `--reform`.

Two changes were not in the changelog, and now are:

- A name that is added to `store_names` adds no store. The changelog said so only of `stores`.
- `store drain`, `settings set` and `mirror` exit 1, not 4, while too few members run to persist the change.

`sim campaign --kinds store-writes --seeds 1` failed on 7b6c9ee9: `verify` got 503 from a store whose writes had failed after its first vote, so that it never opened its segments.
The harness took that store for one that had served. f3cbb3b1 corrects that, and the seed passed on ab6e0411.

## A fresh clone

The clone had no reference data, and `PATH` had only Go and Debian's required packages: no git, C compiler, Python or strace. Go's caches were not empty.

| Check | Commit | Result |
|---|---|---|
| `go run ./cmd/ledgersync demo` | 7b6c9ee9 | Passed |
| `go test ./...` | 7b6c9ee9 | All 109 packages with tests passed in the only run, in 13 minutes under that load |
| The README's generated chain and statement, on another port | 7b6c9ee9 | The output is the README's |
| The README's command for the public network, with local mirrors, endpoint and lake, and the usual `PATH` | ab6e0411 | Synced and following |
| `.ci/check-installation`: a local git URL and the release archive, with the usual `PATH` | ab6e0411 | Each binary ran `demo` and a sync |

## Not checked

- A node of realistic size, and a full disk during the upgrade.
- Power loss during a migration of real processes. A kill keeps unsynced writes.
- The earlier manual's commands for S3, TLS, sharded mirrors, systemd, Docker and Kubernetes.
- The earlier and the new replies at protocol 20 and later, against each other. They were compared with a new node only.
