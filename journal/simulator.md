# The simulator

## Problem

CI ran 12 seeds of the [fault campaign](fault-campaign.md) with real processes, and real timers met loaded machines. The change to [one consensus](consensus.md) needed thousands of
fault histories before it could land. All figures below are measured, on a shared 32-core machine with load averages of 100 to 300, which inflates CPU times.

## Design

| Question | Options | Choice |
|---|---|---|
| How repeatable? | A single-threaded rewrite with exact replay; or the real roles in a `testing/synctest` bubble | The bubble. Go randomizes `select` and map order, so a seed at first fixed only the faults. [An overlay of the runtime](replayable-runs.md) later made it fix the whole run |
| Which scenarios and checks? | New ones; or a second back end of the runner | The back end. Every scenario file runs on both, and a new check applies to both |
| One process for all runs, or for each? | One saves 14 ms of start-up a run | For each. Pooled zstd decoders hold channels, which are fatal in a second bubble. A panic or a hang then fails one run, and no run needs a clean shutdown |
| How does a client find the network? | A dialer in every options struct; or in the context | Cluster clients take it from their credentials, and outside clients from the context. The default resolver fails in a run, which exposed the S3 client and the checker's RPC client |
| Locks across I/O | Channels; or a drop-in type | `wait.Mutex`, on `sync.Cond`, which has a usable zero value |
| How is a hang detected? | A wall-clock timeout; or the states of the goroutines | The states. A starved goroutine is runnable, so load cannot cause a report. A loop is cut off by CPU time |
| Do writes to the network block? | Never; or at a window | Never was the first guess, since TLS holds a mutex during a write. The endless gzip stream of a mirror then looped without end, so there is a window of 4 MiB |

## Cost

The goal was one core-second a run, and it was missed: 1,400 runs took 3,107 core-seconds, or 2.2 each. That is with shared chains of 600 to 1,200 ledgers, cached forks, lakes and clean
digests, and 10 to 20 queries a second. The 82 scenario files of full size took 790 core-seconds. With the race detector a run takes about 19.

The profile is flat. The largest items are the query port (9%), TLS handshakes (7%), raft's links (6%), stack growth (5%) and the checker's clients (4%), and 15% is system time.
`GOGC` from 100 to 800, and TLS without ML-KEM, changed less than the noise. `memfs` copied a whole file at each overwrite, which was a fifth of all allocation; it now copies the changed range.

## What it found

| Run | Defect | Fix |
|---|---|---|
| 7 of the first 85 | A coordinator panicked while it restored receipts | In the stitcher's digests |
| 5 of the first 85 | After a power loss, acknowledged segments moved to `found/`, and status blamed a healthy disk | The origin of an upload is durable with its file |
| `store-writes-2` | A raft leader that could not write kept two voters, and the watermark stood for good | Such voters are replaced |
| `full-disk-*-coordinator` | A coordinator's full disk was only logged | It is an error in status |
| 3 of 100 of `lost-member` | A permanent stall beside one dead store, after a change of voters. A script had found it first | In the consensus. The kind was added for it: while every fault ended, the return of the member hid the stall |
| `worker-155` | A lease result that was sent to a leader without a quorum was lost, so status never named the worker's disk | The worker repeats it in its next session |
| `worker-172` | A worker's I/O error at a provisional start was blamed on the pending merges of healthy mirrors | A file error is no suspicion. `failing-worker-at-provisional-start` tests it |

After the fix for `lost-member`, seeds 1 to 170 passed all 2,380 runs of 14 kinds, and seeds 171 to 250 passed 1,198 of 1,200 runs of 15. One failure was `worker-172`. The other was the harness, which
refused to remove a store that had received a vote just after its death. The run of 100,000 was not made.

`late-stores` delays each store by 1 s, so a round trip between two voters takes 4 s. The watermark stood until the delay ended (91 s in 3 of 3 runs); [slow links](slow-links.md) has the cause.

Seed 117 of the real campaign had two causes. Its worker's fault missed the `commit` stage in 1 of 5 simulated runs, because the hold of that stage also delays status. The harness now finds
the worker from the segment's range, and 20 of 20 runs passed, as did one with real processes. The second cause was a delay of 1 s between the stores and the leader, which `late-coordinators` tests.
The watermark lags by 9 s there, and status failed until the delay ended, which that file explains too.

## Can it fail?

Each fix of `bugs/` below was disabled in today's code, or its present equivalent where the mechanism was replaced. One kind of scenario was run, 11 runs at a time, until the first failure.
The count is the position of the failing seed among those tried, so a campaign of every kind needs as many seeds. Each was measured once.

| Fix | Kind of fault | Kind | Seeds | Violation |
|---|---|---|---|---|
| `leader-13`: a cold start waits for a drained store | Membership | `drain` | 3 | Stall |
| `record-2`: a read without a quorum's confirmation | Stale read | `members` | 5 | Backward watermark |
| `record-1`: a cold start without the absent members | Old disks | `rollback` | 5 | Backward watermark |
| `storage3-3`: a slow store delays the watermark | Slow disk | `lag` | 5 | A lag of 30 s |
| `leader-7`: another node's directory is opened | Identity | `foreign-disk` | 6 | The directory changed |
| `storage-3`: copies always go to the failing store | Failing disk | `store-writes` | 9 | Stall |
| `restore-halts-while-throttled` | Clone source | `restore` | 40 | Nothing was cloned |
| `record-4`: a leader that is cut off keeps leading | One-way partition | `one-way` | 92 | Stall |

Two of these were first missed. `record-1` survived 100 seeds of `members`, which loses one disk at most, so `rollback` was added. No check saw a watermark that stood only during a fault,
so `expected.max_lag_ms` and `lag` were added before `storage3-3` was tried.

Eleven more were not found. The reasons are guesses from reading.

| Fix | Seeds tried | Why not |
|---|---|---|
| `core-1`, `core-8` | 69 and 100 of `mixed` | The node repairs itself before the final check, and the live network supplies later anchors |
| `record-8` | 100 of `mixed`, 60 of `lag` | It needs a store and a worker to die between two uploads |
| `campaign-2`, `storage3-1`, `storage-6` | 60 to 160 of `store-writes`, `store-reads` and `lag` | Another mechanism now also names the disk or replaces the voter |
| `mirrors-2`, `mirrors-5` | 60 of `worker`, 60 of `source` | Probes and hedges still let the sync finish, and its duration has no tight bound |
| `operator5-1`, `operator3-6`, and one commit for cloned rows | 50 of `restore` or `mixed` | No drawn scenario has their inputs |

So the simulator is strong on the consensus and on stalls, and weak on slowness and on forged or unusual input. The scripts of those bugs must stay.
