# A lake whose first object took over 20 s was never read

## Found by

A model acting as an independent tester.

## Symptom

Every download of the first object was aborted as stalled, although it arrived at a steady rate.

## Cause

To find the path style, the whole object was read outside the pool's transfer, where its bytes were no progress and had none of its limits.

## Fix

The search reads four bytes, and an ordinary transfer reads the object.

## Test

`TestFirstObjectHasTheLimitsOfAnyOther` shows that the ordinary transfer reads it. No Go test has the slow link.

## Cost

One more request for the first objects.
