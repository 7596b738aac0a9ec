# A stale leader without a raft snapshot ended its process

## Found by

`TestSimRunFiresEveryAction`, once, under the race detector.

## Symptom

A partitioned former leader returned after another coordinator had restarted with an old disk. It exited with "panic: need non-empty snapshot".

## Cause

The old directory elected the former leader, whose log was stale. The third member answered its first append with a commit index beyond that log.
raft then sends a snapshot, and panics if it has none. etcd takes its first after 100 entries, and [an earlier fix](../fault-campaign.md#defects-of-the-system) forced one only in a resumed member.

## Fix

Every start of a member that has peers forces a snapshot at its first applied entry: a bootstrap, a join and a re-formation too.
The earlier exception for a re-formation guarded against an explicit campaign, which no longer exists.

## Test

`TestStaleLeaderSurvivesAFollowerThatIsAhead` has that panic without the fix, for a bootstrapped and for a joined member.
`TestEveryKindOfStartTakesASnapshot` re-forms and restarts from such a snapshot, and fails without the fix.

## Cost

The snapshot compacts the first entry, so the members of a new catalog join by a transfer of the database, as they do after any restart of the leader.

That slows a first start on slow disks. A model acting as an independent tester measured the seconds to the first status, at a load near 60:

| Delay of each sync | Before | After |
|---|---|---|
| 150 ms | 9.8 | 12.5 |
| 400 ms | 22.5 | 30.7 |
| 700 ms, on the joining members | 18 to 22 | 26 |
| 1 s | 32 to 73 | 51 to 86; one more run was ended at 70 without a status |

## A panic of the tests

One run of the package under load ended with "close of closed channel". etcd's `CutPeer` stops the pipelines that a joined member opened at its start, and its shutdown stops them again.
The log does not name the test. The new one and `TestReformKeepsEntriesWithoutAKnownCommit` could both stop such a member, and now mend its peers first.
