# A returned object was deleted as an orphan

## Found by

A model acting as an independent tester.

## Symptom

A store started while `objects/` was still being restored. Its segments stayed in quarantine after the files had returned, and 10 minutes later the only copies were deleted.

## Cause

Objects were listed only at the start, and the retention rule applied only to listed ones.

## Fix

The periodic comparison with the directory adopts each intact object, after a sync. The retention rule covers every `.bucket` file, also a partly copied one, unless a copy of another size has just been verified. A returned segment file is now synced too before it counts.

## Test

`TestObjectThatAppearsAfterOpenIsKeptAndUsed`.

## Cost

Not measured.
