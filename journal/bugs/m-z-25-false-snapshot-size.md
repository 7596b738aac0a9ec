# False sizes from a mirror serialized the sync

## Found by

A model acting as an independent tester.

## Symptom

A mirror stated 99 GB for each bucket, and one of four workers got the only lease.

## Cause

The scheduler estimated load times from sizes that nothing proves, and measured a load only after it had started one.

## Fix

A snapshot is estimated at no more than 200 compressed bytes for each operation before it. Its load then seems shorter than the replay up to it, so chunks start, and their measured loads correct the estimate.
Comparing mirrors was rejected, since it does not help with one mirror.

## Test

`TestFalseSnapshotSizeLeavesNoWorkerIdle`.

## Cost

None known.
