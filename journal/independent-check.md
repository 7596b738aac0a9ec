# The independent check

## The sixth check

Made by a model that wrote none of the redesigned control plane (`consensus.md`), from `57431ab2` on, and repeated after its fixes, last at `8c1617a5`. No reply had wrong bytes.
The watermark fell or was stale only after an operator's action on a majority that still ran. All figures are measured, on 11 cores of a machine with a load of over 100.

### Method

A new client and checker, in Python and outside the repository, share no code with the product. Each process has its own network namespace. The chain has 8,191 ledgers behind a mirror of
1.5 Mbit/s, and grows by four a second, so a run covers the sync and following. Six to twelve clients send nine kinds of request to every store, most of them within two ledgers of the watermark.

Each reply bounds the watermark: "latest" from both sides, data from below, and "not found" or "not synced" from above. It is a violation if its upper bound is below the lower bound of a reply
that ended before it was sent. Headers, transactions and results are compared with the archive's bytes; meta, accounts and digests with a node that synced without faults. A random run ends with `verify`.

A round has up to six overlapping faults: SIGKILL, SIGTERM, SIGSTOP, a silent host, partitions (whole, one-way, by reset, of one link, of one port), 25% loss, 200 kbit/s, syncs of 0.3 to 4 s,
failed writes of the record followed by a kill of every member, and old or empty disks on one member or on all but one. The node must then advance without an operator, and with three or more stores
also during a single fault. The shapes were 1+1, 1+3, 2+1, 3+1, 3+3 and 6+3 stores and coordinators. Directed runs follow the manual's procedures, or hold one fault.

| Runs | Number | Requests | Faults | Violations |
|---|---|---|---|---|
| Random, before the fixes | 12 | 253,188 | 2,036 | 0 |
| Directed, before | 17 | 78,446 | 257 | 348, in the three runs of findings 1 and 2 |
| Random, after | 8 | 142,099 | 1,109 | 0 |
| Directed, after | 11 | 64,490 | 188 | 0; the run of finding 2 was not repeated |
| Random, after the [redesign of the settings](settings-owner.md) | 3 | 91,717 | 614 | 0 |

Another model made the last row at `b5866a9a`, with the shapes 3+3, 3+1 and 6+3, on 6 cores. The 6+3 run also had one later change of a status message. 8,576 requests got no reply or 503, and every
round recovered without an operator. The checker has no client that changes settings; those runs are in [the second reading](replaced-tests.md#settings-with-real-processes).

### Promises

| Promise | Result |
|---|---|
| The watermark never falls, and every reply that depends on it is linearizable across stores | Held, but for findings 1 and 2 |
| It is reported only once it is durable | Held with failed writes of the record on up to every member |
| Bytes, state hash and content digest equal those without faults | Held |
| `synced_ledger` is the watermark, or null with unavailable ranges | Held. How soon a loss is detected was not checked |
| A member with an old or empty disk catches up, and a cold start waits for every member and names the absent ones | Held |
| Every coordinator may lose its disk beside a dead store, and stores answer "latest" without a coordinator | Held |
| A majority of the voters and one coordinator suffice | Finding 3 |
| No last copy is deleted | Held without any source, through 242 drains, additions, changes of `replicas`, wipes and other faults |
| `store add` and `store drain` need no restart, a drained store blocks no start, and a second process with a name is refused | Held; finding 5 |
| `member remove --lost` needs `--unsafe` for a majority, and its exit code tells the outcome | Findings 1 and 4 |
| Another node's directory is refused with exit code 2, unchanged | Held for another `node_id` or role, and for the same `node_id` beside a quorum. Without one the process waits, and the 503 names it |
| Clusters of ad0d03ff and 3652da2 upgrade with their watermark and digest, and the earlier release then refuses their directories | Held, also beside a drained store, a dead one and an old disk |
| Credentials stay out of logs and replies; no panic | Held |

### Findings

| | Fault | Outcome |
|---|---|---|
| 1 | One store and the coordinator return with old or empty disks, cut off from the other two stores. These were removed without `--unsafe`, because the old records did not show them as voters. The watermark fell from 5,055 to 831, or to 0 | Fixed: any two members need `--unsafe`, as does any removal if no running member has a record |
| 2 | Two of three stores are cut off, and the operator starts two others with their names, as the manual said. The first two kept answering 1,535 while the node reached 8,328 | Not detectable in general, since a replacement looks like a restart with an empty disk. The second assumption and the manual now state it |
| 3 | One cut link between the raft leader and the only coordinator stopped the sync for as long as it lasted. A store that was cut from the raft leader answered no "latest", and stores that reached only the coordinator elected without end. ad0d03ff kept syncing in the first and last case | Fixed: a third member relays. The sync continued after 5 s. Moving the raft leadership was rejected, since no store can lead in the last case |
| 4 | With three coordinators, `member remove --lost` exited 1 although it had removed the store: the cold start overtook one of its requests. It also exited 0 for a connected standby | Fixed |
| 5 | A drained store under queries blamed the voters, because raft answers the reads of a removed node | Fixed |

A store behind 100 kbit/s holds the watermark for 5 to 8 s, as in ad0d03ff. A raft leader that is frozen for 1.4 s of every 1.6 s can delay reads by as much, and none failed.

### Changes to tests

Two tests that removed members without `--unsafe` now pass it: the script `acknowledged_drain_is_lost.py`, and `TestEmptyMajorityFormsANodeOnlyOnceTheIntactStoreIsDeclaredLost`, which first requires the refusal.
`TestLostMajorityIsRemovedOnlyAsUnsafe` names the second member alone, so that the refusal still comes from the coordinator.

### Not checked

Links with a fixed delay, since this kernel has no `netem`; the loss of unsynced writes; full disks; `sync` as the supervisor; more than six stores.

## The fifth check

Made by a model that wrote none of the code under test, at `46bff07`, with most weight on the changes since `80afb86`, and repeated after its two fixes. No recorded reply had wrong
bytes, and no watermark moved backward. A forged clone source caused a false "not found". Nobody else has read the fixes. The runs on one machine are measured, on 6 shared cores.

### Method

A new client and checker, in Go and outside the repository, use only the Stellar SDK. They record 13 kinds of request to every store, each with the bounds on the watermark that its
reply implies. All 13 defects that were planted in a record were found.

| Reply | Reference |
|---|---|
| Status, ledgers, transactions, archive files, stored and derived buckets | The generated archive |
| Accounts, bulk balances, holders | The state that the checker merges from the archive's buckets, at 16 checkpoints (2 on the large chain) |
| Statements | Opening and closing balances equal that state, except for pool shares, and each row adds up |
| Account history | Has every transaction that the account sent, and only the archive's |
| Meta, digests, decoded fields, bulk balances at any ledger | A node of the release `3b8b471` without faults |

One chain had 45,000 ledgers of the public mix at protocols 1 to 19, and the large one 5,000 ledgers of payments with 1.1M accounts. Both kept growing. Each cluster had 3 coordinators, 3 stores and 3 workers.
Syncs had three faulty mirrors and `remote_level` 5. The faults were kills, pauses of up to 7 s, empty disks, and kills of every process. Each run ended with the reference's digest, `verify`, `export` and `diff -r`.

| Runs | Code | Faults; of them before the node was seen at its target | Requests |
|---|---|---|---|
| On each chain a sync, a clone whose source loses stores, and a restore | `46bff07` | 106; 35 | 31,557 |
| A synced node of `b07d963`, upgraded | `46bff07` | 12; 0 | 3,162 |
| A sync that trusts only the network, a clone without a digest, and a restore | With the fixes | 63; 37 | 25,186 |
| A node of `b07d963`, upgraded in mid-sync | With the fixes | 12; 8 | 3,232 |
| A sync beside `sim check`, a clone and a restore | With the fixes | 51; 36 | 21,399, and 8,612 of `sim check` |
| `sim check` on 11 separate machines, with emulated delay: 70,000 ledgers, `remote_level` 5 | `46bff07` | 2 partitions (1 one-way) and 6 power losses | 27,271 |

The last row was measured before this check. It read all data back, and found no violation.

Two errors were the check's own. An upgrade on the public mix never started, because `b07d963` does not execute protocol 1. And the checker first took that release's missing
routes and fields for violations; replies from before the upgrade are now compared only in what that release has.

### Promises

| Promise | Check | Result |
|---|---|---|
| 1, 2, 3. The archive's bytes and state hash; faults do not change the result | Every reply, digest and export | Held. "Only work in flight is lost" was not checked otherwise |
| 4. The watermark, "latest", "not found" and "not synced" are linearizable | Every record | Held |
| 5. Corrupt data is never stitched | Faulty mirrors; a forged clone source | **Violated** by the source, and fixed |
| Lookups at the stores give the result of whole snapshots | The digest and meta of the reference node, which loaded every level | Held |
| A derived bucket has its hash; a statement adds up; past balances are the state's | Every record | Held |
| Format 1 opens whole and converts safely | Both upgrades | Held |
| A backup is valid at every instant; a clone and a restore equal their source | `verify --backup` after each killed backup; their records | Held |

Not checked: meta sources and the engines `meta` and `none`; halts; protocol 20 and later; S3; events; old, full and damaged disks; derived buckets above 256 MiB; access and request limits.

### Findings

| Finding | Result |
|---|---|
| A clone source omits a pending merge with shadows from its state files, together with its bucket, and withholds the next segment. Replay took that bucket for stored, so the synced node answered 404 for it | Fixed. A replayed segment after a cloned one gets the row check too. Its lease names the stitched state files that are unproven, and the worker fetches the buckets that they lack. The false state files stay, marked in `provenance` |
| After a restart with only one later trusted hash, the header walk ends at the stored ledgers. The earlier checkpoints that name the deep buckets had no anchor, so chunks loaded whole snapshots. It cost time and disk, and no answer | Fixed. The worker reads those header files from the node's own segments, for pending merges too |
| `TestClone/from_segments_in_a_new_directory` failed once with the fixes, at a load average of about 170: one intact found segment was replayed. The digest was right | **Open**, and not diagnosed. 56 runs without the fixes, on a less loaded machine, did not reproduce it |

Proving each pending merge by the state file at its commit would also refuse the false state files. It was not built: it needs an anchor and a mirror for a later ledger, which a
clone may get only after it has halted. Only a lease for replay was tested after a forged state file, not a follower's.

## The fourth check

Made by a model that wrote none of the code under test, on the changes since the release `b07d963`, and repeated at `919f0ef` and `b9ce96c`. No reply had wrong
bytes. The watermark moved backward once, in a run that was built to reach a documented limit. Nobody else has read the check's one fix or its
changes to tests. All figures are measured, without emulation, at load averages of 120 to 330 on 32 shared cores.

### Method

A new client and checker, in Go and outside the repository, use only the Stellar SDK's XDR types. They record 17 kinds of request to every store, each with
the bounds on the watermark that its reply implies.

| Reply | Reference |
|---|---|
| Status, ledgers, transactions, archive files, derived buckets | The generated archive |
| Accounts, bulk balances, holders | The state that the checker merges from the archive's buckets, at 16 checkpoints of protocols 1 to 19 (2 on the large chain) |
| Statements | Opening and closing balances equal that state, and each row adds up |
| `getEvents` | An account's events sum to the change of its balances in that state; fee events equal the results |
| Account history | Has every transaction that the account sent, and only the archive's |
| Meta, digests and the rest of each reply | A node of the same code without faults |

The chains had the public mix (9,000 and 20,000 ledgers) or payments (20,000, and 5,000 with 1.1M accounts and one bucket object). Most kept growing. On one
machine each process had its own network namespace, so partitions dropped packets. Most runs ended with `verify`, `export` and `diff -r`. A record that
was checked against another chain gave 2,361 violations, and the run that reached the limit gave 273. No finer defect was planted.

| Runs | Commit | Faults | Requests |
|---|---|---|---|
| 15 records on one machine | `edf4b0c` to `d323362` | 88 random kills, pauses, partitions and empty disks; 40 rounds of kills after an upgrade; flipped and deleted files; 8 kinds of failing system call; lost and old catalogs and stores; 67 backups with a kill at a random time | 66,164 |
| 1 on one machine | `edf4b0c` | Lost catalogs and disks, the last with `stores` absent from the configuration | 31,658 |
| 10 machines | `c8dae04` | 6 partitions (2 one-way), 17 power losses (9 at once), a pause and an empty disk, most of them during the sync | 55,889 |
| The same machines | `a396efb` | A node of `b07d963` loses power and is upgraded; 14 more power losses, 9 of them before that store had finished converting | 18,394 |
| 10 records on one machine | `919f0ef` | The same kinds, without the failing system calls | 42,506 |
| 5 records on one machine | `b9ce96c` | 63 random faults, damage, an upgrade, a clone and a restore. One run halted, as described below | 64,862 |

Up to 63% of a record's requests got no answer, because their store was down or not started. Replies about ledgers above the last published checkpoint, and
about all live ledgers of the halted run, were compared only with each other. The machines took about 5 core-hours.

### Promises

| Promise | Check | Result |
|---|---|---|
| 1, 2, 3. The archive's bytes and state hash; faults do not change the result | Every reply and export, with engines `replay` and `meta`, and segments of 64 to 4,096 ledgers | Held, except for one avoidable halt. "Only work in flight is lost" was not checked otherwise |
| 4. The watermark is linearizable | Every record; drained stores that return first, a grown node, two empty stores, old stores, an old leader | Held within the documented limits |
| 5. Corrupt data is never stitched | Four faulty mirrors and lakes of five; a lake without a good copy; damaged clone sources and backups | Held. The halt named the ledger, and ended with a second lake |
| A statement adds up or is an error | Every record; 796 paged and filtered statements against the whole one | Held |
| Filters and cursors lose nothing | 1,031 event filters against the unfiltered events; three RPC cursors followed the tip through 12 faults | Held |
| Format 1 opens whole and converts safely | Synced and in mid-sync; kills and power losses | Held |
| A backup is valid at every instant, and a clone proves what it takes | `verify --backup` after each kill; backups of another or an older node, and concurrent ones to a directory; only the damaged ranges were replayed | Held |
| A failed read deletes nothing | EIO, EMFILE, ESTALE and empty reads on the only store | Held |
| Settings survive a coordinator without them and a lost catalog; tokens are never ignored; commands report no false success; readiness needs the tip | The reported cases and variants, about 100 commands | Held, except as below |

Not checked: protocol 20 and later; S3; `#trusted=true`; meta against an independent source; buckets above 51 MB; full disks; request limits; the status page.

### Findings

| Finding | Result |
|---|---|
| A key in the path of an RPC meta source was in status, metrics, the audit report and the output, unless it had 24 characters and a digit | Fixed: 8 characters with a capital, or 16 with a digit, are hidden. It is still a guess from the text |
| Without `stores` in the configuration, a lost catalog and an empty store that connects first give watermark 0. The other stores then cannot join until `stores` is raised | **Open**, and documented. Status warns as soon as the key is missing. Nothing distinguishes this from a new node |
| Drained stores that return can report a watermark that the others lack | **Open**, and documented. With the catalog lost they did so 2 s after their start, at the tip. The watermark then stayed monotonic; lowering it needs a second loss of the catalog |
| A catalog from between a drain and its replacement can lower the watermark | **Open**, and documented. The stores that recorded the replacement must be rolled back too, and that state equals a finished drain, after which status is required. Without this exclusion the model passed 20,000 histories in each mode |
| A wrong `--content-digest` at a ledger that is neither a checkpoint nor the target lists an error, replays everything and exits 0 | **Open**, and documented. Nothing is recorded as proven by it |
| With two of three workers on links of 64 kbit/s, a sync took 108 s, and the second follower was still loading 20 s later | **Open.** Any arriving byte is progress. It costs time only |
| With `--engine meta`, a static lake and a network that retains 256 ledgers, restarting every process at ledger 20,476 halted the sync. The follower starts at its segment's first ledger, 20,224, and the network's window began at 20,233 | The halt was explicit, but came after 63 s. The stores had that meta, which `preferStitchedMeta` read only after a source had answered. Fixed later: `fetchMeta` lets the stores stand in for a source |
| A first backup that is killed within a second holds no ledger | As designed: `backup.json` names only complete ledgers |

### Changes to tests

| Change | Verdict |
|---|---|
| Five fast mirrors on another chain | As strict. Each fork must now be rejected, and the earlier assertions follow. Only the first request no longer races the good mirror |
| Standby and hang tests, replaced by two followers | Stricter in time: one failure costs none, and a hang 6 s, not 60. **Weaker** in three cases, now restored: no usable snapshot, each pair of follower faults, ten idle minutes |
| Ten minutes of stalled stores: at most 6 leases lost | Now five minutes, none lost, and at most 7 copies. Ten minutes gave 8 copies |
| A hung chunk that reports activity | Removed with the rule: the scheduler believes a lease's counter. One worker test requires that refused uploads do not advance it |
| Seeds that lose a store for good beside a halt and a cold start | Right for six of the eight below 3,000. **Too wide** for 285 and 2518, whose one coordinator fault is no cold start; restored. All eight pass |
| A failover with a store down became a cold start | Right: its only coordinator restarts. With three, status returned within 1.4 s in each of 10 restarts of the leader |
| `TestSyncResumesAndRefusesAnotherNode` accepts the first run's lease count | **Weaker**: a full second sync could pass. It now also requires that no history is fetched |
| Unpublished checkpoints: 45 s became 7 s and a test in virtual time | Wider for the rule, shorter for real processes. Left; with 45 s it passed once |
| A campaign during the catalog's replay | Removed with the self-sent campaign. Its replacement restarts 15 times, not 30, and forces nothing |
| `waitForStatus` retries a withheld status; `requireUnavailable` needs the cause; tests raise `stores` | The first is weaker by necessity, the second stricter, the third follows the new rule |
| Tests of forwarding, upload windows, stragglers, relays, congestion and the synchronous client | Removed with those mechanisms; not compared case by case |
| `scenarios/faults/` | No existing file changed |

## The third check

Made by a model that wrote none of the code under test, on the changes since the release `00b97a3`, and repeated after its last fix at
`636d119`. No reply had wrong bytes, and no watermark moved backward. Nobody else has read its four fixes. All figures are measured, with
emulated replay time, at load averages of up to 120 on shared cores.

### Method

A new client and checker, in Python and outside the repository, record 13 kinds of request to every store, half of them near the watermark.
Headers, sets, results and files are compared with the archive, which the checker parses itself. Meta, digests, accounts and account
histories are compared with a node of `00b97a3` without faults. All 15 defects planted in a record were found. Each cluster had 3 coordinators and
4 stores, on a chain of 30,000 ledgers that kept growing, and ended with `verify`, `export` and `diff -r`.

| Runs | Commit | Faults | Requests |
|---|---|---|---|
| 10 on one machine | `2ec8309` | 126 kills, pauses, empty and old disks, one-way and full cuts between stores and coordinators, and rounds of damage to 90 files; 3 halts; a frozen file system; slow mirrors; a slow load; mixed builds | 307,446 |
| 5 on one machine | `636d119` | 87 such faults, with 68 damaged files; 2 halts; three rolling restarts between the builds | 109,348 |
| 9 machines | `2ec8309` | A rolling upgrade, 10 partitions (5 one-way), 5 power losses, a paused leader and server, packet loss, a server's empty disks | 125,913 |
| The same machines | `636d119` | A rolling restart, 3 partitions (2 one-way), a paused leader, 2 power losses, a server's empty disks | 45,407 |
| Campaign: seeds 1001 to 1400, `small.json`, the 44 named scenarios | Each of the two | 444 of 445 passed; seed 1170 does not end | |

The client history of an earlier run on 9 machines was lost before it was checked. Its `verify` and export passed.

### Faults found

| Fault | Since | Result |
|---|---|---|
| Beside a mirror that fails transiently, a repaired mirror was not asked again until the transient timeout, 5 minutes by default | The release | Fixed in `c7757d4`. With a timeout of 15 s, halts ended 2 to 5 s after the repair; one before the fix took 18.5 s |
| That fix made a waiting lease look active, so a header walk along a fork was never copied (seed 1176) | `c7757d4` | Fixed in `2ec8309`. 30 runs of the seed passed, of which 3 paused in the walk and recovered |
| After a restart during a halt, a node that trusts only the network reported `syncing` for the publish grace, 5 minutes (seed 1303, which passed in 323 s) | The release | Fixed in `636d119`; the seed takes 28 s. Its unit test calls a new function, so only the seed shows the old behavior |
| `sim run` never ended if a worker fault missed its `commit` stage on a live chain (seed 1220) | The release | Fixed in `0473226`. It now fails with `fault_not_fired`, as 6 of 10 runs of that seed did |
| An old disk beside a learner took 8.8 s to fail over, not the documented 1.5 s: that member waits without discarding its directory | The claim is new | The documents are corrected. Discarding earlier would give up a copy that may still be needed |
| Seed 1170 never ends: engine `none` replays a short segment from its start, which under emulation takes longer than the checkpoint interval | The release | **Open.** `sim campaign` has no time limit for a run whose watermark advances |

A campaign prints nothing for a run that does not end, and a pass says nothing about its duration. Three of these were found only by looking at those.

### Promises

| Promise | Check | Result |
|---|---|---|
| 1. Ledgers 1 to N are stored once; queries return the archive's XDR | Every reply and export | Held |
| 2. The state hash is the network's; unstitched ranges are refused | Every status; the bounds of every reply | Held |
| 3. Faults do not change the result | Every digest, meta, account and history page | Held. "Only work in flight is lost" was not checked separately |
| 4. The watermark never moves backward; "not found", "not synced" and "latest" are linearizable, also on a cut-off store | The bounds of every reply, across stores | Held |
| One leader after re-forming | 61 losses of a second coordinator while the first rejoined, judged by promise 4 | Held. A leader answered a median of 1.5 s after the restart, and at most 7.4 s |
| 5. Corrupt data is never stitched; the sync halts, names the file and resumes | Two corrupt mirrors of three; missing header and transactions files | Held |
| `halted` within 30 s; a file is tried again every 5 s | Halts with a failover, and the campaign | **Violated**, fixed as above |
| A hung lease is replaced | A worker's file system frozen at the start of its first lease | Held: synced after 69 s. A follower at the tip did not block on a frozen one, so only the Go tests cover the standby's 6 s |
| A slow lease is not cancelled | Mirrors of 2 and 3 Mbit/s with 30 ms a ledger; a follower's load of 134 s | Held: no lease lost in the first, and the follower kept its lease in the second |
| Damaged segments and indexes are never served, and are repaired | The damaged files; a second `verify` always passed | Held |
| Power loss and partitions lose nothing that was reported | Separate machines | Held |
| A directory of `00b97a3` opens, continues and gives the same `content_digest` | Both engines, complete and partial, and back to the old build | Held |
| An upgrade may restart one process at a time | Old to new, back and again under load; mixed builds under faults | Held |
| Full disks, damaged caches, mirror faults | Campaign | Held |
| Every test that the documents name exists | A search | Held |

Not checked: meta against an independent source; buckets under `/archive/` other than by export; snapshots above a few MB; the other RPC methods; `--reform`,
drains, mirror changes, access and request limits; metrics; cgroup limits; the deployment files; real archives; the performance figures.

### Changes to tests

| Change | Verdict |
|---|---|
| `recovery_test.go`, `harness_test.go`, `sim_bench_test.go` | As strict: an extracted helper and added cases |
| `machine_test.go` replaced by `cgroup_linux_test.go` | Stricter where it runs. It is skipped without root or a user namespace |
| `congestion_test.go` | Follows the new thresholds. Two inputs that must not be avoided became milder, which is the intended change |

`TestMirrorFaults/five_fast_mirrors_on_another_chain` failed once under the race detector at a load average near 100: a forked mirror had one
request and no rejection, probably because a hedge won. It was left unchanged, and 12 further runs of each build passed.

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
