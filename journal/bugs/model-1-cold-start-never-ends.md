# A cold start with only a count waited although every store ran

## Found by

A longer run of the model.

## Symptom

With 30,000 histories for each mode, `TestModelNeverMovesTheWatermarkBackward` passes both modes with names. Both modes with a count stop early because the watermark does not advance after the faults: seed 610 of "count and drained stores return", and seed 989 of "count and lost disks". It does not fall in either.

## Cause

A store that no record named was assumed to replace the drained one. That cancelled the repeated drain, by which the operator states that none has.

## Fix

Since commit ceeadca, a repeated drain lowers the count whatever other stores have been heard.

## Test

`TestRepeatedDrainCountsBesideANewStore`. The model always runs seeds 610 and 989.

## Cost

None.
