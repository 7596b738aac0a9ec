# Chunks that waited, and live ledgers that came late

Two observations on unfamiliar chains had no known cause. The times here are virtual: 6,000 ledgers at 60 ms, 9 workers, 4 stores, 3 coordinators and `remote_level` 5, one run each.

## Chunks were reassigned after 12 s

Every worker is busy during a sync, so the range of a lost lease runs beside another chunk. The list of those ranges was in the leader's memory. If the leader died with the workers, its successor saw only waiting
ranges, and left them until a worker was idle. A leader that adopts chunks now treats every waiting range as lost. An entry of that list also gave out only its first run.

| The leader, a store and three workers | Before | After |
|---|---|---|
| Are killed | 14.3 s | 1.7 s |
| Are cut off | 24.9 s | 5.0 s |

Both now equal the time to the first status of the new leader's schedule. It waits 1.5 s for running workers to restate their leases.

With three zones of one coordinator, one store and three workers each, the loss of the leader's zone gave these times (four runs each). The goal is 3 s.

| The zone | Reassigned after |
|---|---|
| Is killed | 1.53 to 1.65 s |
| Loses its power | 4.2 s |

The second misses the goal by three waits in a row. Its store was the raft leader, so the election took 1.3 s. The new raft leader then gave the coordinator its own 1.25 s, and the new coordinator waited 1.5 s for the workers.
Voters could watch the coordinator all the time, and save the second wait. But a slow link to it would then slow their elections, so that was not built.

In a campaign of 429 runs, the slowest reassignment after a partition took 10 s. That worker still reached the leader but no store, so only the stall timeout of its lease showed the fault.

## A live ledger was durable after 17 s

The two commits of the watermark are not the cause: a ledger is durable when its upload ends, which needs neither. The original run was not available, so these are the paths that were found.

| Path | State |
|---|---|
| A sync has one follower, which starts without the deep levels. At their next change it stopped and loaded a whole snapshot. With `remote_level` 5 that comes every few hundred ledgers (by reading, and in a test of the scheduler) | A whole follower now starts 128 ledgers before the change. A change within the time of its load still stops the first |
| The only follower's worker dies | Its successor starts after the failover, and replays the aligned range: 2.9 s above |
| It and a store are cut off | 12 s. The new follower's load waits 5 s, because the other stores first ask the silent one for each deep bucket |

So the goal of 1 s holds only without faults. A second follower throughout a sync would close the last two, at the cost of one whole snapshot.
