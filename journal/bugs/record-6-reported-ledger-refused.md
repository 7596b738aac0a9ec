# Open: After a kill of every process, the newest reported ledgers need a coordinator

## Found by

A model acting as an independent tester.

## Symptom

After a kill of every process, the newest reported ledgers need a coordinator.

## Cause

A store persists the reported ledger up to 250 ms late.

## Fix

Open. No fix has been tried.

## Test

`record/stitched_ledger_refused_after_power_loss.py` runs as an expected failure.

## Cost

None.
