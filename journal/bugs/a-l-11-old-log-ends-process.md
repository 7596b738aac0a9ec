# A coordinator with an old directory exited when a paused leader continued

## Found by

A model acting as an independent tester.

## Symptom

Two coordinators resumed old directories while the leader was paused. When it continued, both exited with "tocommit is out of range".

## Cause

raft panics if a heartbeat commits an entry that the member once acknowledged and now lacks. A crashed etcd cannot be stopped, so every crash ended the process.

## Fix

That panic proves the directory old. The member now cuts the crashed server off from its peers, discards the directory and rejoins in the same process. Filtering the heartbeat is not possible through etcd's public API.

A second panic of the same report, an election during the replay of the log, was not reproduced. If it occurs, the process restarts and [keeps its catalog](leads-9-catalog-discarded.md).

## Test

`TestOldLogThatMeetsItsLeaderIsDiscardedWithoutAnExit`, and `consensus/old_directories_meet_paused_leader.py`.

## Cost

The crashed server keeps its memory and its deleted files until the process ends. Not measured.
