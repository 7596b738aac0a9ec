# Hung leases, and leases that wait for a failed file

## Problem

A worker infers activity from its whole process: any time in a snapshot load counts, and so does CPU time, which may be the
follower's. So a chunk on a blocked disk can show activity forever, and follow leases had no stall timeout at all. Against simulated
workers that report activity without advancing, the node did not sync in 7 of 9 chunk cases and in all 4 follower cases. The other two chunks were
taken over by the worker of the chunk before.

## Options

| Option | Verdict |
|---|---|
| Count only bytes and ledgers as activity | Not built. A long merge and a wait for a neighbour's download have neither, and would be copied every 6 s |
| Probe the disk from the worker | Not built. It adds writes, and misses a deadlock |
| A timeout on each lease's progress | Not built. At the start of a sync every worker loads for up to 20 minutes, and all would be copied |
| **A follower yields to a standby that is ahead** | Chosen. The standby proves that progress is possible, so 6 s is enough, and a merge that delays both changes nothing |
| **One chunk is copied when none advances** | Chosen. It only uses idle workers and cancels nothing. The cost is that a hung chunk holds the watermark until the others end |

Each timeout doubles until the awaited ledger advances. Otherwise an upload that takes over 6 s would be cancelled forever by
alternating followers. In the scheduler's harness, 10 minutes without a finished upload lose at most 6 leases, and a load of 20 minutes
gets at most 4 copies and still finishes first (emulated). A copied chunk counts as stalled until it replays a ledger, not until it has loaded: at an equal ledger
the newer lease wins, which would cancel the one that has just loaded.

Real processes were checked with a temporary patch that blocks one worker's calls to the engine: `sync` with 3 workers and a ledger
every second (measured, one run each).

| Blocked | Before | After |
|---|---|---|
| The follower's ledger close | No progress in 25 s | The watermark advances after 6.3 s |
| The snapshot loads of the worker with the follow lease and a chunk | Not synced in 160 s | Synced after 73 s |

No test blocks a real disk. A retry of a blocked range that hangs is still not copied.

## Leases that wait for a failed file

Beside a mirror that only fails transiently, each lease that needs the file waits a whole transient timeout, and its stall
starts the next copy. The halt settled, and `sync` exited, only after the last of them. A stalled lease is now cancelled if another has
failed at its file or snapshot. One that shows activity is kept, since the failed worker may have been the only one cut off. A start whose header
file has failed stays unusable while that lasts, and a failed walk has one retry at a time.

Seconds until the halt settled in `TestMirrorScenarios/no_good_*_beside_a_failing_mirror`, with a timeout of 10 s (measured, one run each):

| | Transactions | Headers, every checkpoint trusted | Headers, walked |
|---|---|---|---|
| Before, from [fault-campaign.md](fault-campaign.md), for all cases together | 26 to 29 | 26 to 29 | 26 to 29 |
| With the cancellations, and starts kept unusable after a chunk's failure | 12.7 to 12.9 | 12.5 | 22.9 |
| Also after a walk's failure | 12.7 to 12.8 | 12.6 | 12.6 to 12.7 |

## The thresholds of a copy

A lease is copied when it makes no progress for 6 s, or when its next segment has taken 18 s and four times the estimate. The lease that is further ahead stays, and further copies back off.
