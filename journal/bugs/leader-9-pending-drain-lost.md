# Open: A drain during a cold start exits 0 while others are still needed, and a restart of the coordinator undoes it

## Found by

A model acting as an independent tester.

## Symptom

A drain during a cold start exits 0 while others are still needed, and a restart of the coordinator undoes it.

## Cause

Such a drain is not saved, because a restored catalog would repeat an outdated statement. The command's output says so.

## Fix

Open. No fix has been tried.

## Test

`leader/acknowledged_drain_is_lost.py` runs as an expected failure.

## Cost

None.
