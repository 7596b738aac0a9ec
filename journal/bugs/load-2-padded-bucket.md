# A padded bucket filled a worker's disk if the good mirror failed once, or two mirrors padded it

## Found by

A model acting as an independent tester.

## Symptom

The padded replies grew fourfold until the disk was full.

## Cause

A postponement only lowered the rank of a mirror, and a mirror that had failed ranked lower still. Each postponement raised the allowance of every mirror.

## Fix

A postponed mirror is not asked again while one that stated a much smaller file may still deliver, for at most `transient_timeout`. Each mirror has its own allowance. A request for the size is repeated after a transient failure.
A mirror that states a small size and then only fails could delay every large bucket, so nothing waits for it once a proven bucket has refuted its size.

## Test

`TestPaddedBucketIsNotReadAgainWhileASmallerCopyMayArrive`.

## Cost

Such a mirror delays each process by one `transient_timeout`. If no other mirror states a size and delivers within that time, only [the limits of a lone copy](m-z-4-padded-bucket.md) apply.
