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
