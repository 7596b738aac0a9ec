# A store that cannot reach the mirrors costs 20 s for each load

## Found by

The helper who tried to break the new routes of deep buckets.

## Symptom

With one store's connections to the mirror refused, workers waited 22 s for deep buckets. A dead store cost nothing.

## Cause

A load was raced only if its link was slower than the rival's, and a load without any byte had no rate.

## Fix

A load that receives nothing for 2 s is raced, unless it waits for other loads (f45c9411). The waits are 4 s.

## Test

`TestLoadWithoutProgressIsRacedUnlessItWaitsForOtherLoads`.

## Cost

An outage of all mirrors costs one more request for each bucket.
