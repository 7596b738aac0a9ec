# The planted backward watermark was not always sent

## Found by

A CI run on an overloaded machine.

## Symptom

`TestSimCheckCatchesPlantedDefects/backward_watermark` failed once at a load of 165 on 32 cores. The check had recorded one status.

## Cause

The defect is in the second status, and the check ends after one second once the node is synced.

## Fix

The first two replies say `syncing`, so the check cannot end before it has recorded both. The defect and the expected violation are unchanged.

## Test

That test.

## Cost

None.
