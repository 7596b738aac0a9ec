# A synced node kept the survey's false prediction of a halt

## Found by

A model acting as an independent tester.

## Symptom

A mirror served unproven headers of protocol 21, and `errors` said for good that the sync would stop at a ledger below the watermark.

## Cause

The prediction was listed for the life of the process.

## Fix

It is listed only until the watermark reaches its ledger. The estimate of the work still uses unproven samples.

## Test

`TestPredictedHaltEndsWhenTheWatermarkPassesIt`.

## Cost

None known.
