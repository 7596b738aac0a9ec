# An unavailable mirror stalled a restore that succeeds without it

## Found by

A model acting as an independent tester.

## Symptom

The backup and an endpoint with a retention of 70 ledgers together had every ledger. With a `--mirror` that answered 404 or 503, or hung, the node stayed at the backup's last ledger without an error, and halted after 330 to 565 s. By then the endpoint had dropped the next ledgers.

## Cause

Beside another mirror, the planner dropped a source once its last ledger was stitched, before the first follower had read the start of the segment. For a 404 that was a regression of [an earlier fix](final4-5-restore-stalls-at-digest.md). The source also left the workers' mirrors when the clone ended, so each header file waited for `transient_timeout` on the unavailable mirror.

## Fix

Beside another mirror, a source is kept until a ledger after its last one is stitched. On a node with followers, it remains a mirror for as long as it is kept.

A follower that starts later in that segment still needs the other mirror, since it [does not read the node's own stores](operator5-4-follower-ignores-own-stores.md). After a kill of the workers beside a mirror that answered 404, the node stalled for the 100 s observed. Keeping the source for the whole segment lets one that hangs stall such a follower.

## Test

`TestSourcesAreKeptWhileTheyHaveLedgersOfTheUnfinishedSegment`, `TestCloneSourceRemainsAMirrorUntilThePlannerReleasesIt` and `clones/dead_mirror_stalls_restore.py` fail without the fix. `clones/hanging_source_stalls_follower.py` still passes.

## Cost

The first follower asks the source before a healthy mirror. A source that starts to hang between the end of the clone and the next stitched ledger therefore delays it. With an S3 backup made to hang in that interval, which is normally under a second, the watermark stalled for 61 to 62 s in 3 runs, against 0.1 s before.
