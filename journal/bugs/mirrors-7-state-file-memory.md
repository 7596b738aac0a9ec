# State files of 1 MiB made a worker allocate gigabytes

## Found by

A model acting as an independent tester.

## Symptom

A mirror whose state files had 349,000 empty levels took a worker with a budget of 512 MiB beyond 3 GiB.

## Cause

Every level was decoded, into 680 bytes, before the levels were counted.

## Fix

The levels are decoded into an array of twelve pointers, and the decoder skips the rest. For large records, see [access 14](access-14-large-records.md).

## Test

`TestStateFileWithManyLevelsIsRejectedInLittleMemory`.

## Cost

Not measured.
