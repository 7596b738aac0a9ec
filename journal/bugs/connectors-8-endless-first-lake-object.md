# The first lake object was read into memory up to 2 GiB

## Found by

A model acting as an independent tester.

## Symptom

An endless first object took a worker with a budget of 256 MiB to 3 GiB.

## Cause

That of [the slow first object](connectors-7-slow-first-lake-object.md).

## Fix

The same fix.

## Test

`TestFirstObjectHasTheLimitsOfAnyOther`.

## Cost

No further cost.
