# Queries beside a frozen zone

## Problem

On 175 workers and 18 stores, the leader's zone was frozen during a sync. The other stores refused 12 data queries 6 to 10 s later, and their slowest replies took 5 to 9.6 s until the sync ended.
Without faults, the p99 was 197 ms. The goals are no refusal and a p99 of 500 ms from 5 s after the freeze, and 100 ms without faults. **The first is met, the second only in part, and the third is missed.**

## Method

At the debug level, a store logs each step of a read that takes 50 ms or more, as `slow step of a read`. All figures are measured.

The case on one machine is `mainnet-cluster.json` cut to 40,000 ledgers, with 12 stores in three zones, 45 workers, segments of 64 ledgers and 200 queries a second. The leader's zone is frozen at 40%,
and `store_timeout` is 8 s. It shows the bug only if the stores' own work saturates them:

| Processes on six cores | p99 from 5 s after the freeze, before any change |
|---|---|
| All share them | Up to 1.6 s for three seconds, while the workers restart |
| Workers at the lowest priority | 26 and 29 ms |
| The stores on two cores, the workers on three | 4.4 to 8.3 s, with refusals |

The last is used below. Each store believes that it has four cores, and runs 16 threads as it would there, but gets a sixth to a quarter of one core. So its latencies only compare versions.

## Causes

| Cause | How it was found | Change |
|---|---|---|
| [Sixteen copies decoded their segments at once](bugs/copies-occupy-every-thread.md), on 16 threads. Late quorum reads then caused a proof of each upload | Profiles: copies had 33% of the stores' time, and proofs 24%. The refusals were timeouts of quorum reads | **Slots:** one such decoding on each core |
| [Reads waited for frozen stores](bugs/reads-wait-for-a-frozen-store.md), and dropped their call to a slow holder after 1 s | Reading the code, and tests on virtual time | **Reads:** one loop that keeps its calls and asks the holders again |
| [Buckets for restarted chunks shared a connection and all memory with clients](bugs/reads-queue-behind-buckets.md) | The same | Also in **Reads:** their own connections, and half of the memory |
| Each slow bucket was requested from every store | The logs of 175 workers: 4,000 slow reads made 41,000 slow calls | **Holders:** its first attempt asks only those |

## On one machine

Three alternated runs of each, from 5 s after the freeze until the sync ended. Other jobs gave the machine a load of 100 to 250. The last row is a later commit, and was alternated only with the last two rounds.

| Version | p99, s | Refused or timed out | Seconds to synced |
|---|---|---|---|
| None of the changes | 8.3; 5.0; 7.0 | 246; 1; 57 | 117; 49; 88 |
| Reads alone | 5.5; 4.3; 4.3 | 3; 2; 0 | 70; 59; 64 |
| Slots alone | 4.8; 2.7; 4.4 | 3; 0; 0 | 75; 44; 64 |
| Both | **3.1; 2.6; 2.1** | **0; 0; 0** | 47; 47; 44 |
| Both, and Holders (6d209a41) | 3.2; 2.9; 3.5 | 0; 0; 1 | 60; 47; 59 |

Reads alone is less certain than its row: two earlier runs had 7.4 and 7.8 s, with 35 and 251 failures. Holders shows no gain here. It is kept for the calls that it saves on 175 workers, where its own gain was not measured.

## On 175 workers

One run each, on builds that also have other work on the sync. The zone was frozen at 42 s.

| Run | Refusals at the other stores during the sync | Slowest reply | Seconds with a p99 over 500 ms, from 47 s on |
|---|---|---|---|
| c11488c6, frozen at 43 s | 12 | 9.6 s | Not recorded; such replies recurred to the end |
| Started at 23:20, after Slots and Reads | **0** | 3.5 s | 47 to 54 s. The worst later one had 461 ms |
| Started at 23:42, after Holders | **0** | 3.3 s | 47 to 50 s, and 11 later ones of 506 to 764 ms. The median of the probes was 35 ms, against 13 |

**What remains is the restart of the chunks.** The new leader assigns them all within a second, and the stores derive thousands of small buckets, which wait 2 to 5 s for a slot. In another run, a quarter of the slow ones timed out.

## Without faults

Six runs had a p99 of 124 to 543 ms. The probes, which are one round trip and need no other store, had 97 to 466 ms in the same runs, so no change to reads alone can reach 100 ms.

- **Quorum reads are the slow step.** In one run 2,178 of them took over 50 ms, against about 400 searches and small reads. Nine in ten of those over 100 ms were slow at eight or more other stores at the same time.
  The raft leader's machine then had 0.1 idle cores of four, of which its tunnel took about 1.2. A hedge hides one busy store from a search, but not the raft leader from a quorum read.
- **In the worst run the host took 1.9 of the raft leader's four cores.** The mean quorum read was 110 ms at every other store, against 17 in the best run.

Not built, since each changes the consensus:

- A raft leader that passes its role on while its quorum reads are slow, or that is a coordinator. Those machines were two thirds idle.
- A read that asks a majority of the voters directly, and so depends on no single machine.

## Wrong guesses

- **That the waits for frozen stores were the main cause.** They are real, and cost up to 3 s, but the first runs without them were no better. The profiles came only afterwards.
- **That replies wait for the sync of the reported ledger.** It took over 50 ms 77 times in that run.
- **That late marks explain the p99 without faults.** The stores that were examined made 0 to 17 retries in a run.
- **That a read above the store's reported ledger needs no mark.** A store that serves a peer may know a lower watermark than that peer. The scope of the read decides instead.
