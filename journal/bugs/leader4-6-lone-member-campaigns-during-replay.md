# A single coordinator could abort at a restart under load

## Found by

`TestLoneMemberRestartsFromALongLog`, in one of ten runs under the race detector.

## Symptom

The member ended with "error scanning unapplied entries". Its catalog was intact.

## Cause

This is [the race of seed 115](../catalog-recovery.md#a-campaign-during-the-replay). Ticks queue up while raft's goroutine is descheduled. If it handles them after etcd's compaction and before `Advance`, it campaigns over entries that are gone. Two ticks of 20 ms sufficed.

## Fix

The election takes eight ticks. This narrows the race and does not close it: etcd has no way to hold its ticks during the replay, or to skip the compaction of index 1.

## Test

Twelve concurrent loops of that test on two cores, under the race detector: 12 of 276 runs failed with two ticks, and 0 of 273 with eight.

## Cost

A single coordinator's election takes 160 to 300 ms instead of 40 to 60, by its constants.
