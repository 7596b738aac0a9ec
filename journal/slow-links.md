# Slow links, and what the timers derive from

All times are virtual, from the simulator.

## Problem

With a round trip of 4 s between the voters the watermark stood, although the failure timeout already grew with the round trip. With a delay of 1 s to the coordinators, status failed for the whole delay.

| Cause | Change |
|---|---|
| A leader's raft clock runs at full speed, so that its heartbeats do. Raft checks its quorum on the same clock, every 1.25 s. A new leader's first replies came later, so each was deposed | While a voter is within its own failure timeout, the leader passes raft a heartbeat reply for it without a context. That confirms no read and no entry |
| A dial had 3 s and a ping 4 s, so no connection outlasted such a round trip | Both have 5 s, which is now the stated limit |
| A store gave a call to the leader 3 s, and a read of the watermark too | Both add the measured round trips |

| Option | Why not |
|---|---|
| Slow the leader's clock too | One slow learner would delay the heartbeats to fast voters, which would then start elections |
| Turn off `CheckQuorum` | It also keeps a voter that hears a leader from voting for another |

| Scenario | Before | After |
|---|---|---|
| `late-voters` with a delay of 120 s, the greatest lag of the watermark | 84 s (one run) | 25 to 50 s (four runs) |
| `late-coordinators`, the time without status | 58 s of 60 | 10 s, until a poll has measured the link |

At such a round trip, a query for data on another store still fails, since those reads have 5 s in all. Three stores were delayed for 120 s, with one run each and about 3,450 data queries:

| Round trip | Failed | Median of `getLatestLedger` |
|---|---|---|
| 0.5 s | 0 | 1.1 s |
| 1 s | 0 | 2.1 s |
| 1.5 s | 9 | 3.1 s |
| 2 s | 131 | 4.1 s |
| 4 s | 1,253 | 8.1 s |

A longer timeout for those reads would not end that. A read of the watermark takes two round trips, to the raft leader and from there to the voters, so at 4 s one read from a peer exceeds the 10 s of a request.
A request timeout that grows with the link would outlast the clients' own, and hold permits for as long. The manual therefore states a limit of 1 s, three times the round trip between continents.

The first unit test bounded the time to a commit, and a second version passed without the fix. Elections are random, so it now requires that the first leader commits in its own term: 0 of 10 runs before, 120 of 120 after.

## Timers

The count is of the named constants of type `time.Duration` whose expression has a unit of package `time`, in `cmd` and `internal` without tests and simulation. It fell from 122 to 69. The others derive from
`protocol.HeartbeatInterval`, `protocol.FailureTimeout` or `httpclient.StallTimeout`. That removed no timer: with the derived ones there are over 240. Those that remain concern disks, memory, child processes, clients and the terminal, which
do not scale with a heartbeat.

Later features raised the count to 97, where ad0d03ff has 245 by the same method. Those that depend on another timer now derive from it, with unchanged values, which leaves 73.
Three packages had repeated the timers of a failing disk, which now derive from `vfs.RecoveryTimeout`.
