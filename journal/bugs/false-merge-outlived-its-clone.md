# A false pending merge outlived the segment that an earlier release had cloned

## Found by

A model acting as an independent tester.

## Symptom

Commit 3b8b471 had cloned a state file with two outputs swapped. After an upgrade:

- The state files that it had replayed from that one were served with the false outputs.
- If the leader cloned the range again and the old copy then returned, replay started from the old copy, stored false state files, and halted as `diverged`.

## Cause

Trust in a stored merge followed from where a range had come from. Stores proved only cloned files, and replay distrusted only a cloned range that the present leader had not had cloned.
No receipt covers the merges, so a range says nothing about one copy. A replayed file also inherits each merge that began before its session.

## Fix

A merge is trusted only where replay has computed it, in the checkpoint in which it began, or where the ledger that commits it proves it.

- A worker clears the merges of every state file from a store, as it does for a mirror's, and `pendingmerge.Resolver` proves them. `Planner.HasStored` is deleted.
- Before a store serves a replayed file, it compares each inherited merge with the replayed state file in which it began. If that one is cloned or unreachable, it uses the commit. A false merge quarantines the segment.
- The background pass stopped at a segment's first unproven file, and so missed a false one after it. It now continues.

| Option | Verdict |
|---|---|
| Key `HasStored` by receipt | Rejected: both copies can have equal receipts |
| Check only the files after a cloned segment | Rejected: the repair of the false segment removes that provenance |
| Prove every file by its commits | Rejected: a node that has never cloned would refuse its newest 524,288 ledgers |
| Trust a file that differs from the cloned one before it | Rejected: that one may have been cloned again since |
| Mark the segments of this version | Rejected: segments keep their bytes |
| Check replayed files in the background too | Rejected: each start would read every state file. Nothing uses their merges unproven, and `scan` requests them all |

## Test

`TestFalseMergeOfAReplayedSegmentIsNeitherUsedNorServed`, `clones/replayed_false_merge_survives_upgrade.py` and `clones/recloned_range_vouches_for_old_copy.py`.
`TestReplayAfterAnUnmarkedCloneCopiesNoFalseMerge` now expects 503 for a merge that began in a cloned segment and is not committed, and compares that file through the header that accepts it.

## Cost

Only ledgers before protocol 12 are affected, and no time was measured. A start from a stored state file runs the deep merges again, like one from a mirror.
The first request for a replayed state file reads up to seven others, and is 503 if neither such a file nor the commit is reachable.
