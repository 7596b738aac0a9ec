# After a killed run, `backup` never restores a deleted bucket object

## Found by

A model acting as an independent tester.

## Symptom

`backup` exited 0, and `verify --backup` still named the absent object.

## Cause

The manifest listed the objects of short segments. A killed run had added the full segment, which has other objects, and later runs took the old list for it.

## Fix

`objects_digest` ties the list to the sizes of the full segments from which it was taken. Without a match, a run reads every segment's file table.
Reading it only where the manifest lists short segments would have kept the incomplete lists that earlier builds have already published.

## Test

`TestBackupRestoresAnObjectThatAKilledRunHasAdded`.

## Cost

A new key in `backup.json`. The first run after an upgrade or a repair reads each segment's footer and file table. Not measured.
