# A failover could take up to 11 s

## Found by

A model acting as an independent tester.

## Symptom

`sim campaign --seeds 55` elected a leader after 5 to 11 s, against the target of 3 s.

## Cause

The new leader is killed while the first victim is a learner. Four delays add up:

1. The remaining voter [waited for the killed one](k22-failure-during-rejoin.md), which returns after 5 s in that seed.
2. The learner ranked above the returning voter, which therefore did not resume its directory. After the deadlock timeout of 5.6 s the learner created an empty catalog.
3. A joining etcd asks every member for its version, and waits 6.4 or 10 s for a paused one.
4. A re-formed member waited a whole election timeout to elect itself.

## Fix

1. The remaining voter re-forms the catalog.
2. A learner ranks after every voter.
3. A join is abandoned when a member becomes silent. etcd's load takes no context, so its logger ends the goroutine before it creates a log. A symbolic link to the directory for each join was considered, but would have changed the directory's layout.
4. The re-formed member restarts once, since etcd advances the election ticks of a member that loads alone.

Measured with real processes on a shared machine, from a second fault within about 0.1 s of a coordinator's restart to the next status:

| Second fault | Runs | Median | Maximum |
|---|---|---|---|
| SIGKILL | 28 | 1.6 s | 1.9 s |
| SIGSTOP | 32 | 2.5 s | 2.9 s |

With only the first two changes, most runs took 2 to 3.4 s. Without the third, 3 of 48 took 10.7 s. Seed 55 took at most 1.8 s in one run.

## Test

`TestLearnerRanksAfterEveryVoter`, `TestJoinIsAbandonedWhileAMemberIsPaused`, and the tests of the re-formation.

## Cost

An abandoned join may leave its deleted, empty database open until the process ends.
