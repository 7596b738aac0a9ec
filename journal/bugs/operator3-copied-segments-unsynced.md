# Copied segments counted as replicas without an `fsync`

## Found by

A model acting as an independent tester, with strace.

## Symptom

A node that adopted copied `segments/` was `synced` with all replicas, although only `record` and directories had been synced. No loss was shown on a real disk.

## Cause

Only files that appeared while the store ran were synced.

## Fix

`Open` syncs each segment that the store has neither received nor marked, and then the objects. A copy of a whole directory brings its marks along, so it is as durable as the operator has made it.

## Test

`TestFilesCopiedBeforeOpenSurviveAPowerLoss`.

## Cost

One `fsync` for each such file, also at the first start after an upgrade. Not measured.
