# An export to an empty S3 prefix overwrote the overlapping export of another chain

## Found by

A model acting as an independent tester.

## Symptom

Both exports passed the ownership check while the prefix was empty. The delayed one then replaced files of the finished one.

## Cause

S3 has no lock, and nothing marked the prefix between the check and the first write.

## Fix

An export, and the first run of a backup, stores a claim that names its chain, checks again, and deletes the claim after its writes. That needs no conditional writes.

## Test

`TestExportToS3ExcludesAnotherChainBeforeItsFirstFile`, `TestBackupLeavesAnOverlappingExportOfAnotherChainUnmodified`.

## Cost

One write, one deletion and a second check. Two chains that start at once may both be refused.
