# A restore without a mirror stalled after a restart in its last segment

## Found by

A model acting as an independent tester.

## Symptom

In [the case of a short retention](final4-5-restore-stalls-at-digest.md), a restart left the node without progress or an error for over 99 s. With a `publish_grace` of 10 s it recovered. With the default, one run ended halted, because the endpoint no longer retained the next ledgers.

## Cause

A new leader asked the clone sources only once the follower's block was due, after `publish_grace`. The missing transactions file is one that a backup never publishes.

## Fix

If every mirror is a backup, any block starts the polling, so the next follower has the sources. When a block becomes a halt is unchanged. So is a node with another mirror or a source node, which may yet publish the file: there [the stall remains](fixes5-4-restore-stalls-beside-incomplete-source.md).

## Test

`TestBlockThatIsNotDueNeedsTheCloneSourcesOnlyIfAllMirrorsAreBackups` and `clones/restarted_restore_stalls.py` fail without the fix.

## Cost

The first followers still fail. In 8 restarts beside a directory or S3, the watermark advanced after 5.4 to 6.8 s, most of which is the retry interval.
