# The independent check

Made by a model that wrote none of the code, at `8323f3d`, `ce14725` and `5ececdc`. No promise was violated. All figures are
measured, with emulated replay time in the campaign. Runs on one machine shared its 32 cores and kept their data on a tmpfs.

## Method

**A separate client and checker**, in Python, shares no code with the product and parses the reference archive itself. It is
not in the repository. Sixteen threads recorded each request's start, end and reply: status, `getLatestLedger`, ledgers,
transactions, archive files, past accounts and account history, at random ledgers and around the watermark.
Six defects planted in a record, one of each kind that it checks, were all found.

Each of eight runs (four at each commit) was `ledgersync sync` with 3 coordinators, 3 stores and 4 workers, on a new chain of
120,000 ledgers that grew by five a second. Half had trusted hashes, half only the network. Of three mirrors, one failed
transiently and two served bad files. One transactions file had a changed byte on all three, until the node halted.
Every few seconds a fault hit one to three processes of a role: SIGKILL, SIGSTOP for up to 7 s, an empty disk, an old disk, or
SIGKILL of the whole node. A run lost the disks of the stores or of the coordinators, not both.
In all: 249 faults, of which 95 hit a node that was following the tip, and 256,825 requests, of which 246,494 were answered.
The others were `unavailable`, timed out, or lost their connection.

**The project's campaign** ran once at `8323f3d`, and all 82 scenarios passed, with 269 process faults (9 late):

```sh
ledgersync sim campaign --parallel 4 --seeds 1001-1040 scenarios/small.json scenarios/faults/*.json
```

**Separate machines**, one run at `5ececdc` with the same chain and client, without the bad file: three virtual machines
with a coordinator and a store each, two with a worker, and one with the mirrors and the client.

| Phase | Faults |
|---|---|
| Header walk | Power loss, which drops unsynced writes, on one server; SIGKILL of the leader |
| Replay | Each server cut off in turn for 6 to 7 s, one with a worker; power loss on all three servers, and on a worker |
| Around the hand-off and at the tip | Power loss on all three servers; SIGKILL of the leader |

Of 66,147 requests, 55,671 were answered, without a violation. All 120,511 ledgers were read back, and the `content_digest` at
ledger 119,999 equalled that of a node without faults. After its power loss the worker found a damaged file in its bucket
cache, which is not synced to disk. The sync went on, but status blamed `local_disk` although the disk was sound.

## Promises

| Promise | Check | Result |
|---|---|---|
| 1. Ledgers 1 to N are stored once, with an unbroken chain | After each run, every header, transactions and results file was read back, and each header hash and link recomputed | Held |
| 1. Queries return the archive's XDR | Every recorded header, transaction set, result and file against the archive; accounts against its buckets | Held |
| 2. The state hash is the network's | Every status against the reference header | Held |
| 2. Unstitched ranges are refused | No reply served a ledger above a watermark that was reported later, or beyond the bad file | Held |
| 3. Faults do not change the result | The final `content_digest`, and 4,469 to 8,000 recorded replies a run with their meta, against a node without faults | Held |
| 3. Only work in flight is lost | The campaign's count alone: 76 segments redone | Not checked separately |
| 4. The watermark never moves backward | No reply implied a lower watermark than one that had ended before it began, across stores and restarts | Held |
| 5. Corrupt data is never stitched; the sync halts, names the file and resumes | Eight halts, each at the checkpoint before the bad file, with each mirror's reason | Held |
| `not_found` and `not_synced` are linearizable; lost data is `unavailable` | As promise 4, also with all three stores wiped | Held |
| Recovery from empty and old disks is automatic | Every run ended `synced` | Held |
| Power loss and partitions lose nothing that was reported | The run on separate machines | Held |
| Partitions, full disks, damaged segments, indexes and caches | The named scenarios | Held |
| Data queries succeed while one store is down | The campaign: 0 of 455 failed | Held |
| Recovery targets | The campaign: 3 of 59 missed, see below | Mostly met |
| Exit code 3 without a good copy | A deleted transactions file | Held |
| Internal ports refuse a client without a certificate; `sync` binds loopback; keys have mode 0600 | Each port and key of one node | Held |
| The query port refuses writes and oversized requests | `POST`, `PUT`, `DELETE`, a body of 600 kB | Held |
| Every test that the documents name exists | A search | Held |

The misses: seed 1024 reassigned a paused worker's range in 10.6 s, while its only coordinator was down. Seed 1028 took 4.9 s
after a wiped disk, probably because the only other worker was busy. Seed 1033 failed over in 3.2 s after a partition.
The last two had no other fault of a coordinator, unlike the misses in [fault-campaign.md](fault-campaign.md).

## Corrections to the fault tests

| Correction | Verdict |
|---|---|
| No follower fault for engine `none` (`c3ac563`) | As strict. That engine never gets a follow lease, so the fault could not fire. The draw changed for those seeds, so their later passes do not repeat the failed runs |
| Waiting for every damaged store to be blamed (`c3ac563`) | Stricter: each target must be blamed, not one. The final `verify` is unchanged |
| The `commit` hold ends after 1 s (`f724f75`) | The limit is justified, though a report can now pass just before the fault. **The commit also weakened the test**: the targeted worker no longer had to have an uncommitted upload, and status showed none in 3 of 4 runs. That condition is restored. The three worker scenarios and seeds 54 and 117 pass with it; nobody else has checked the restoration |
| A socket lookup in place of the scan (`043d300`) | As strict. The same connections are held |
| Reassignment ends when other leases cover the range (`afa3971`) | Stricter. It also omits the failover time of a leader that resumed. Neither is a pass condition |
| A fault that hits the synced node counts as fired (`043d300`) | As strict as at `baseline`, which did the same without a mark. It remains a weakness: such a run passes without testing a sync. None of the 99 faults of the named scenarios was late, and 9 of the 170 of the seeds were |

The change to the commit stage (3f700f0) was read by someone who did not write it. It only adds a condition that must hold
before the fault fires, so it is stricter.

## Not checked

- On separate machines: lost disks, a halt, and more than one run.
- Meta against an independent source. It was compared only with a node without faults.
- The completeness of account histories, RPC methods other than `getLatestLedger`, and the buckets under `/archive/`.
- `--reform`, drains, TLS and tokens on the query port, credentials in URLs, and the mirror cases that only Go tests cover.
- Real Stellar archives, large chains, and the performance figures.
- Product changes after `5ececdc`.
