# A repair could precede the audit that a test expects to fail

## Found by

A model that ran the end-to-end tests with a scrub every 0.3 s instead of 20 s, and with random delays of up to 1 s between their steps.

## Symptom

The last `audit` of `TestSyncEnforcesTheTokenOfTheStoreSection` exited 0 instead of 1.

## Cause

The test damages the segment of a running node. If a pass of the scrub follows at once, a worker replays the segment before the audit reads it.

## Fix

The test pauses the workers before the damage. Its assertions are unchanged.

## Test

With that scrub interval and a delay of 3 s before the audit, it failed 5 of 5 runs before the change, and none of 5 after it.

## Cost

None.
