# Open: Without the endpoint, lost ledgers above the last anchored checkpoint are neither repaired nor reported as a halt

## Found by

A model acting as an independent tester.

## Symptom

Without the endpoint, lost ledgers above the last anchored checkpoint are neither repaired nor reported as a halt.

## Cause

No anchor covers them, so no lease is granted and none fails.

## Fix

Open. No fix has been tried.

## Test

`core/followed_ledgers_never_repaired.py` runs as an expected failure.

## Cost

None.
