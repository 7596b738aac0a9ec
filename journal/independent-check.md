# The independent check

## The second check

Made by a model that wrote none of the code under test, at `c244622` and `142f8ce`, and repeated after each of its two fixes,
at `602b897` and `249ee4c`. No reply had wrong bytes, and no watermark moved backward. It found two faults: a follower
that was never replaced, and a false halt. Nobody else has read those fixes. All figures are measured, with emulated replay
time, at load averages of up to 260 on 24 shared cores.

### Method

A new client and checker, in Python and outside the repository, parse the reference archive themselves. The client asks
every store for status, `getLatestLedger`, `getLedgers`, ledgers, transactions, past accounts, account history, the root
state, checkpoint files and buckets. Half of the file requests are `HEAD` or a range, and half of all requests are near
the watermark. Twelve defects planted in a record, in twelve kinds of reply or field, were all found. Every run ends with
`verify`, and with `export` and `diff -r` against the reference.

Each cluster had 3 coordinators, 4 stores and the network as its only trust. Two of three mirrors corrupted over half of
their files, and the third was slow and failed transiently. The chains had 40,000 ledgers, or 20,000 with buckets of up to
55 MB, and grew by ten ledgers a second.

| Runs | Commit | Faults | Requests |
|---|---|---|---|
| 5 on one machine, one with engine `none` and one without process faults | `c244622` | 229 kills, pauses and empty disks, aimed at follower, standby, leader, workers and stores in random order; 224 segment and cache files flipped, truncated or deleted | 313,793 |
| 3 on one machine | `142f8ce` | 180, with empty and old disks of up to three coordinators; a transactions file and three buckets bad on all mirrors | 485,603 |
| 3 on one machine, one with 64 workers and no process faults | `602b897` | 177, and 136 damaged files | 237,581 |
| 3 on one machine, one with engine `none` and one with slow mirrors and no process faults | `249ee4c` | 119, 57 damaged files, and a halt | 190,944 |
| 8 machines | `c244622` | 13 partitions, two of them one-way; power loss on one server, on each worker, and twice on all three servers; a pause; a full disk under a coordinator and a store; the leader's machine replaced with its store | 476,064 |
| 8 machines | `602b897` | Power loss on all three servers; the follower cut off from the stores twice, and from the network once | 269,080 |

Coverage counters showed that the new paths ran. With 64 workers, stores redirected 69 requests to relays, relays copied 12
buckets, and 74 streamed buckets were aborted. Uploads waited for a large bucket only with mirrors of 40 Mbit/s, for 16 s in all.

| Campaign: seeds 1 to 200, `small.json` and the 44 named scenarios, 14 at a time | Result |
|---|---|
| `c244622` | 245 passed, with 911 process faults. None of 1,604 data queries failed while one store was down |
| `602b897` | 244 passed. Seed 35 had the false halt |
| `249ee4c` | 245 passed, with 911 process faults. None of 1,473 data queries failed while one store was down |

### Faults found

**A follower that reached only the coordinator kept its lease.** Cut off from the network for 85 s, it stayed the follower,
and the watermark moved only with the standby's full segments: every 21 minutes on a real network. Open-ended leases had no
stall detection, and the project's partitions leave the network reachable. The same held for uploads, by reading. The
scheduler now moves the lease when its worker has reported such an error for 6 s while the leader has none. The watermark
resumed 9 to 12 s after a cut from the stores and about 16 s after one from the network. A rule by progress alone was not built:
in an outage of the network or of all stores it would discard a loaded state again and again. So a follower that hangs
without an error, and still reports, is not replaced.

**A halt on a file that the mirrors had.** With engine `none`, a header file got a 404 just before it was published. Five
seconds later a later checkpoint verified, which made the old answer due, and the node was `halted` for 1.2 s. Only an
attempt that starts after that verification counts now. A real halt next to the tip may come one retry later.

Two wrong guesses of the check itself: `progress.transactions` counts the stitched prefix, which can be ahead of the reported
watermark, so the checker now requires the count of some prefix at or above it. And the run with 64 workers never caught
up with the tip, because its emulated replay was slower than the chain.

### Promises

"Campaign" and "Go tests" mean that only the project's own checks covered the promise.

| Promise | Check | Result |
|---|---|---|
| 1. Ledgers 1 to N are stored once, with an unbroken chain | 30 exports; every `getLedgers` page; the transaction count; the audit report's segments against the reference in ten runs | Held |
| 1. Queries return the archive's XDR | Every recorded header, set, result, transaction and account | Held |
| 2. The state hash is the network's | Every status | Held |
| 2. Unstitched ranges are refused | No reply served a ledger above a later watermark | Held |
| 3. Faults do not change the result | The `content_digest` of all replay runs of a chain, and up to 4,098 digests, metas and entity tags a run, against a run without faults | Held |
| 3. Only work in flight is lost | The node's own count: at most 15 segments a run | Not checked separately |
| 4. The watermark never moves backward; `not_found`, `not_synced` and "latest" are linearizable | The bounds that every reply implies, across stores | Held |
| 5. Corrupt data is never stitched; the sync halts, names the file and resumes | Two halts at the checkpoint before the file, with nothing served above it until the repair | Held |
| An unpublished checkpoint is no halt | Campaign | **Violated**, fixed in `249ee4c` |
| The standby continues when the follower is killed, paused or cut off | As promises 1 and 4 | Held for a whole cut. **Violated** for a partial one, fixed in `602b897` |
| `/archive/` has the generator's bytes, `HEAD`, ranges, stable entity tags and the documented cache headers | Every store, with derived, MinLZ and gzip files, at the tip, and with engine `none` | Held |
| Damaged segments and caches are never served, and are repaired | 417 damaged files; a second `verify` always passed | Held |
| A snapshot without a good copy is replayed through; a streamed bucket that fails is not used | The two halts; the corrupt mirrors | Held |
| A correct file is not held against a mirror | The correct mirror's rejected files, in the eight of those ten runs that had no file bad on all mirrors | Held |
| Recovery from empty and old disks is automatic | Every run with process faults ended `synced` | Held |
| Power loss and partitions lose nothing that was reported; a store or coordinator can be replaced | Separate machines | Held |
| A coordinator with a full disk exits with the error and recovers | Separate machines, campaign | Held |
| The audit counters outlast a failover | 91 to 99% of the bytes that the mirrors sent, and never more | Held |
| Data queries succeed while one store is down; damaged indexes; full disks of stores and workers | Campaign | Held |
| Recovery targets | Campaign at `c244622`: reassignments took at most 1.4 s, or 5.3 s after a pause or partition. The median failovers took 0.3 to 2.1 s, the slowest 11.9 s | Failovers miss the 3 s, as documented |
| The table of mirror faults, exit code 3, access | Go tests, at `249ee4c` | Held |
| Every test that the documents name exists | A search | Held |

Not checked: meta against an independent source; the digest of engine `none` against a run without faults; complete
account histories; the other RPC methods; `--reform`, drains, mirror changes, TLS, tokens and the request limits; metrics and
alerts; the deployment files; real archives; the performance figures. Separate machines did not run `249ee4c`.

### Changes to tests

| Change | Verdict |
|---|---|
| A larger chain for `reset_large_bucket` (`f5bb0db`) | Justified and as strict: the fault must still fire. Every snapshot from ledger 1,983 on has a bucket of 64 KiB |
| Which leases count as reassigned (`1476163`) | Justified. It changes a measurement, not a pass condition. More faults are marked as overlapped, so the table of recovery times has fewer samples |
| The runner accepts a "no space left" exit (`580b77f`) | Justified and as strict: only from a target of `fill_disk` on a coordinator, which no scenario could have before. One target's exit counts for all |
| `reader_test.go` and `snapshot_test.go` (`282e9a3`) | As strict. With 6 MiB the failover test would now read nothing after the fault, and the bucket's hash is still checked |
| `corruption_test.go` (`282e9a3`) | **Weaker**: it compared the segment with itself, and no test of the package failed when deriving a file ignored a checksum error. `3a662e7` adds a test of header, transactions, results and bucket files against the archive, which fails on that defect |

## The first check

Made by a model that wrote none of the code, at `8323f3d`, `ce14725` and `5ececdc`. No promise was violated. All figures are
measured, with emulated replay time in the campaign. Runs on one machine shared its 32 cores and kept their data on a tmpfs.

### Method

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

### Promises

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

### Corrections to the fault tests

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

### Not checked

- On separate machines: lost disks, a halt, and more than one run.
- Meta against an independent source. It was compared only with a node without faults.
- The completeness of account histories, RPC methods other than `getLatestLedger`, and the buckets under `/archive/`.
- `--reform`, drains, TLS and tokens on the query port, credentials in URLs, and the mirror cases that only Go tests cover.
- Real Stellar archives, large chains, and the performance figures.
- Product changes after `5ececdc`.
