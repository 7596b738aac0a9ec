# Open: a cold start with only a count can wait although every store runs

## Found by

A longer run of the model.

## Symptom

With 30,000 histories for each mode, `TestModelNeverMovesTheWatermarkBackward` passes both modes with names. Both modes with a count stop early because the watermark does not advance after the faults: seed 610 of "count and drained stores return", and seed 989 of "count and lost disks". It does not fall in either.

## Cause

Not diagnosed. Both histories end with a drained store and a store that never joined among those that `stores` counts.

## Fix

Open. No fix has been tried, and the case has not been run with real processes.

## Test

That test with `-model-seeds 1000`. CI runs 500.

## Cost

None.
