# The coordinator at the size of the public network

`internal/coordinator/scaletest` runs three real coordinator processes against 1,000 simulated workers and 16 simulated
stores, over real sockets. The workers commit the 187,500 segments of 48M ledgers at 5,000 a second, about 400 times the
rate of a four-hour sync, while a client asks for the status 20 times a second.

| Run (measured, shared 32-core machine) | Failover midway | Failover when synced | Rebuild from the stores | Leader cores | Leader peak memory |
|---|---|---|---|---|---|
| Before the catalog fixes, load average 75 to 190 | 2.0 s | 2.8 s | 3.1 s | 1.8 and 1.2 | 529 and 1,144 MB |
| The same, with a profiler attached | 1.5 s | 2.2 s | 3.2 s | 1.8 and 1.3 | 556 and 1,203 MB |
| Commit 051c411, three runs, load average near 30 | 0.9, 1.0, 1.2 s | 1.7, 2.2, 2.4 s | 2.2, 2.7, 2.7 s | 1.5 to 2.2, and 1.0 to 1.4 | 524 to 542, and 1,297 to 1,330 MB |

The two figures of the last columns are the first leader and the one that took over midway. The second holds the catalog
and, for a moment, two copies of every unstitched receipt from the inventories; its resident memory includes etcd's mapped file.

An 8 s profile of the leader showed 10% in the state machines (8% scheduling), 6% in status requests, and most of the
rest in the 8,000 heartbeats a second: HTTP/2 frames, system calls and goroutine wake-ups. Longer heartbeat intervals would
cut that, at the cost of slower detection of a paused process. It was left as it is, since the target has 256 workers.

The first attempt hung: the test chose ephemeral ports, and a worker's outgoing connection took a coordinator's port while
that coordinator was down.

One run logged that the stores' disks lacked 142,354 segments, as the stores disconnected at its end. The check read the
store list of the step before, in which all were connected. It now reads the table. Only the message was wrong.

## 200 worker processes

`slow-engine` passed once at commit ce14725, in 816 s, 1.08 times its floor, beside a CI run that held the load average
between 30 and 160. A first run at `baseline` was stopped at 53%, when other jobs had raised the load average to 400.

In that run the follower fell up to 12 minutes behind, and caught up within 25 s of the last chunk's end. The likely cause
is the emulation, which queues the delays of a worker's leases one after another, so that each live ledger waits for a whole
checkpoint of the chunk beside it. This was read from the code and not tested. With the real engine, a live ledger was
durable within 0.9 s at p99 during the sync.

## Years of following

Following saved a key for each checkpoint's anchor and each segment's receipt. They were loaded in ranges of 4,096 keys, and etcd counts every remaining key for each such range.
`BenchmarkLoadPrefix` loads 492,800 checkpoints, five years, with a receipt for each (four times as many as with the default segment). One run of three loads each, at a load average near 50:

| Version | Keys | Load |
|---|---|---|
| 3b8b471 | 500,000 | 7.7 s |
| One range read, with those keys, as after an upgrade | 500,000 | 4.0 s |
| And pages that are filled up to 16 KiB | 12,000 | 2.5 s |

Merging small keys in the background was the other option. Rewriting the last page needs no deletion and no second task, and costs at most 16 KiB for each list in a save. Each leadership starts a new page.

## An idle cluster

Three coordinators with 187,500 segments and nothing to do used 0.45 cores. The first guess was a scan of the segments in each step. The profile showed 3% of the leader's time in its steps, and
each follower used two thirds as much as the leader. The cost was messages and timers: 120 status calls, 20 raft heartbeats and 20 read rounds a second.

Polling less often was rejected, because a new leader relies on a fresh view of its peers to tell a cold start. Instead a settled member holds a status request for up to 400 ms, and answers when its status changes.
Raft's heartbeat went from 50 to 100 ms with the same election timeout, and the read rounds to 200 ms. These were measured only together.

| Cores of three coordinators, with three stores and no worker; alternated runs of 20 s at a load average near 50 | 1 | 2 | 3 |
|---|---|---|---|
| Before | 0.33 | 0.48 | 0.47 |
| After | 0.18 | 0.19 | 0.18 |

## A sync on 48 stores

A sync of 1M transactions with 48 store processes, 3 coordinators and 4 workers took 29 to 48 s and over 140 store core-seconds, against 14 s and 50 for ad0d03ff.
Those runs were at different loads of the machine, and included 25 s after the sync. Alternated on 11 shared cores, and counted until `synced` (measured):

| Version | Seconds; store core-seconds, at a load average near 100 | At 320 to 430, two runs |
|---|---|---|
| ad0d03ff | 28.4; 74 | 31.2; 75 and 32.2; 76 |
| Before | 26.4; 90 | 45.0; 124 and 37.8; 130 |
| After | 28.7; 63 (load 280) | 31.1; 61 and 31.8; 67 |

The profile had two causes, which were removed together with the changes of the next section, and not measured apart.

- `FetchMarks` called every other store once a second while the store had any unmarked segment, which during a sync is always: 2,256 calls a second. It now skips segments above the leader's watermark.
- Every member decodes and syncs the record twice for each advance of the watermark. History is now settled at most every 20 ms times the stores, and at least once a second. Ledgers near the target do not wait.

Of the other suspects, neither the receipts nor the replica groups showed in the stores' profile. Sending differences of the record was not built: it saves the decoding and not the sync.
An idle store used 0.02 to 0.03 cores, against 0.02 for ad0d03ff, and 42% of that is the runtime waking threads for heartbeats. The 0.4 cores of a store on a cluster under queries were not reproduced.

## 2,000 workers, 128 stores and 66M ledgers

A review measured a failover of 5.9 s, a rebuild of 36 s, and 38 s for the watermark's last jump, during which status was refused. The work grew as stores times segments:

| Cause | Change |
|---|---|
| Every store received every receipt: 33M encodings | Six stores do, spread over the zones. If all of them and the coordinators lose their disks, the inventories have the receipts |
| Each inventory and each change of a store scanned all segments | A bitmap of each store's ranges |
| A leader without receipts received all digests from every store, 4 GB | It asks six, and any store with a longer list |
| Digests were encoded byte by byte through reflection | One byte string |
| The checksum of a million digests for each connecting store, 0.4 s under the mutex | Only the difference from the last store |
| Each store that reached a new leader caused a plan of the groups, a scan of the segments and a message to every worker | The list is sent once the leader works |
| The last jump was one step of 1.9 s | 32,768 ranges a step |

The planner of the groups did not show in any profile. Applying a new plan scans the segments, 0.1 to 0.15 s for each change of the writable stores.

Single runs, on 11 cores that many other jobs shared, with a profiler attached (emulated peers, measured):

| Workers; stores | Load average | Failover midway; when synced; idle | Last jump | Longest gap in status | Rebuild |
|---|---|---|---|---|---|
| 512; 48 | 150 to 260 | 1.8; 3.8; 2.9 s | 5.1 s | 1.2 s | 4.8 s |
| 100; 128 | 270 to 370 | 2.8; 3.8; 4.0 s | 19.7 s | 8.3 s | 7.8 s |
| 2,000; 128 | 260 to 800 | 4.1; 7.0; 8.6 s | 87 s | 53 s | 57 s |

These do not show the goals of 3 s met. One process simulates all peers, and holds the voters. With 2,000 workers it lacked CPU time (2.6 cores in an earlier run), so sessions timed out and leaders resigned.
With 48 stores, the leader's CPU time under its mutex was about 1.7 s for an idle failover, 2.3 s for one right after the jump, and 2.4 s for the jump, in about eight steps.

Every store still received every digest from the leader: 33 MB each, so 1.6 GB for 48 stores and 4.2 GB for 128. At 10 Gbit/s that is 1.3 and 3.4 s of the last jump (projected).
Serving the stores one after another would reach the median sooner, but the others would then fetch from all their peers at once. Letting the stores relay the digests would
remove the term, and needs a read of single digests from a peer meanwhile. The next section builds that.

## Digests from store to store

| Option | Verdict |
|---|---|
| A store keeps only the digests of its own segments | Removes the bytes altogether. But any store's list proves marks without a leader, and pins the content of a range that has lost every copy. Not built |
| The leader tells each store its parent in a tree | The leader must repair the tree. Not built |
| **The six stores with the most digests get any backlog, and the others only one of up to 256** | Built. The others already fetched missing digests from their peers, but from all at once. They now ask one at a time, in random order, so each store that has the digests becomes a source |

The watermark waits until one working store has its digests. A query whose store lacks a digest reads that one from a peer. A peer answers only if its list has the caller's last digest, and the leader
always sends the first 256, so no store adopts another chain's. The first version of the single read lacked that check; an older test with a foreign list showed the need. Each report now has the checksum of the store's list, so the leader also checks what was fetched.

The benchmark now reports, for each phase, the CPU time of the coordinator that leads at its end, and the bytes that the peers have received from it. Its stores copy the digests from each other without traffic.
Emulated peers, 128 stores and 66M ledgers, on 11 cores that other jobs shared, at a load average of 30 to 220 (measured; the runs with 200 workers alternated):

| Workers; digests to | Last jump: seconds; leader's CPU seconds; MB | Longest gap in status | Failover midway; when synced; idle | Rebuild |
|---|---|---|---|---|
| 200; every store | 11.7; 7.9; 365 and 41.0; 48.7; 5,194 | 7.6 and 18.6 s | 1.8; 2.3; 2.5 and 2.2; 3.0; 4.1 s | 4.1 and 8.6 s |
| 200; six stores | 2.8; 4.7; 274 and 5.3; 7.4; 288 | 1.3 and 1.2 s | 1.1; 4.0; 2.5 and 1.7; 4.8; 3.5 s | 4.0 and 5.2 s |
| 2,000; every store, with a profiler | 44.7; not counted | 36.1 s | 1.9; 3.3; 2.6 s | 5.3 s |
| 2,000; six stores, with a profiler | 3.3; 8.6; 296 | 2.4 s | 4.9; 6.3; 4.5 s | 8.7 s |

The 365 MB cannot be the whole jump, which has 4.2 GB of digests; the leader probably changed within it. Another run of the last row, at a load average over 70, took 14 s for the jump and 9.2 s for a failover, and its process then ran out of file descriptors.

The failover right after the jump became slower. The jump used to last long enough for the standbys to receive the receipts, and now that failover is nearly a rebuild.
What remains grows with the segments alone. In an idle failover with 2,000 workers the leader used 8.8 CPU seconds, of which 2.5 were serial: 0.95 for the inventories, 0.8 for the first steps, 0.5 to load its replica and 0.3 for the first status. Those are cache misses in passes over 258,000 segments. TLS handshakes took 1.6.
So a failover in 3 s at full size is still not shown.

Encoding `chain.Hash` as one byte string made a batch of receipts 2.7 times faster to encode (one run). It was left out, since it also changes how `encoding/gob` treats every hash, and the encoding is not serial.
