# `balances` repeated a request that was too slow

## Found by

A model acting as an independent tester.

## Symptom

On a slow disk, 9,999 accounts failed with 503 after 40 s, and 10,000 succeeded.

## Cause

A timeout lowered the batch size only from its maximum, and only once. `holders` had a fixed page.

## Fix

Both commands divide the size by 4 after each transient failure, down to 1, where the usual retries apply. A fast reply doubles it, so a short outage does not slow the rest.

## Test

`TestBatchesShrinkUntilTheNodeAnswersInTime`.

## Cost

Up to 6 more requests before a command gives up on an unavailable node.
