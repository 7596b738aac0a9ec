# A failing disk and a killed worker stopped the watermark

## Found by

A model acting as an independent tester.

## Symptom

Every write of one store failed. A worker was killed between two replicas, and the watermark stayed at 255 of 2047 beside two healthy stores.

## Cause

That of [storage 3](storage-3-failing-copy-target.md): the second replica was requested from the failing store for ever.

## Fix

The same.

## Test

`TestCopyGoesToAnotherStoreAfterAFailure`.

## Cost

None beyond that fix.
