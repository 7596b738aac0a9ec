# Open: With one coordinator and one store down, restarting the following coordinator stops the node until that store returns or is drained

## Found by

A model acting as an independent tester.

## Symptom

With one coordinator and one store down, restarting the following coordinator stops the node until that store returns or is drained.

## Cause

A vote of a restarted coordinator makes the next leadership cold, which now waits for every store.

## Fix

Open. No fix has been tried.

## Test

`leader/follower_restart_causes_cold_start.py` runs as an expected failure.

## Cost

None.
