# Two running coordinators had no leader if the third failed while one was rejoining

## Found by

A model acting as an independent tester.

## Symptom

There was no leader until the failed coordinator returned, although both other disks were intact.

## Cause

A restarted coordinator is removed, and added again as a learner. Until its promotion there are two voters, and raft needs both.

## Fix

With two voters, each holds every committed entry. So a voter re-forms the catalog from its own log if the other voter is unreachable and the third coordinator waits for a leader. The third then joins it. If both voters do so across a partition, only the one that is joined begins a term, and the other discards its copy. The term is a cold start, so the stores still decide the watermark.

etcd re-forms only from entries that the member knows to be committed, and a follower hears of a commit after the write was confirmed. The whole log is therefore marked as committed first. The other entries of its tail had an unknown outcome.

Resuming an intact directory beside a running leader was rejected. etcd's public API does not show the index that the leader has matched, and an old directory panics at the first heartbeat.

A coordinator with a lost or old disk still does not vote if another had failed before it could be admitted. The remaining log may then lack committed entries (`TestEmptyMemberDoesNotVote`).

## Test

`TestLeaderFailsDuringARejoin`, `TestFollowerFailsDuringARejoin`, `TestReformKeepsEntriesWithoutAKnownCommit`, and `consensus/failure_during_rejoin.py`.

## Cost

A voter that is silent for about 1.5 s during a rejoin now causes a cold start. [The times](a-l-10-slow-failover.md) were measured.
