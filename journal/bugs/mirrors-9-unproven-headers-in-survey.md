# A synced node kept the survey's false prediction of a halt

## Found by

A model acting as an independent tester.

## Symptom

A mirror served unproven headers of protocol 21, and `errors` said for good that the sync would stop at a ledger below the watermark.

## Cause

The prediction was listed for the life of the process.

## Fix

It is listed only until the watermark reaches its ledger. False fee pools in such headers also skewed the estimate of the work, which is now computed again without each sample that the walk refutes.

## Test

`TestPredictedHaltEndsWhenTheWatermarkPassesIt`, `TestRefutedSampleLeavesTheEstimate`.

## Cost

None known.
