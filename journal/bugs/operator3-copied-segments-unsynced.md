# Copied segments counted as replicas without an `fsync`

## Found by

A model acting as an independent tester, with strace.

## Symptom

A node that adopted copied `segments/` was `synced` with all replicas, although only `record` and directories had been synced. No loss was shown on a real disk.

## Cause

Only files that appeared while the store ran were synced.

## Fix

`Open` syncs each segment that the store has neither received nor marked, and then the objects. A tester showed that this missed files that are copied back, since marks outlive them. It now also syncs each file that changed in the last 10 minutes.

`syncfs` was rejected because it waits for every other writer of the disk, and syncing every file because a store can have 187,500.

## Test

`TestFilesCopiedBeforeOpenSurviveAPowerLoss`, `TestKnownSegmentThatWasJustWrittenIsSyncedAtOpen` and `copied_segments_are_not_synced.py`.

## Cost

One `fsync` for each such file, also at the first start after an upgrade. Not measured.
