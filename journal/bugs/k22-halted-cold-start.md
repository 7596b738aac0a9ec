# Open: After a cold start with a store absent, status does not show a halt

## Found by

A model acting as an independent tester.

## Symptom

After a cold start with a store absent, status does not show a halt.

## Cause

Status is withheld whole until every store is heard or drained.

## Fix

Open. No fix has been tried.

## Test

`record/k22_halted_cold_start.py` runs as an expected failure.

## Cost

None.
