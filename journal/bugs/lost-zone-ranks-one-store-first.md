# After the loss of the leader's zone, one store gets all its buckets

## Found by

A run on 175 workers with the first version of the new routes. No release had the bug.

## Symptom

With the leader's zone frozen, one store loaded nearly all buckets of the six lost stores.

## Cause

The second store of a bucket depends on the zone of its first. A new leader lists the stores that it has never heard from without a zone, so each lost store looked like a zone of its own, and all had the same second store.

## Fix

`isSameZone` takes the absent stores without a zone for one zone.

## Test

`TestBucketsOfALostZoneSpreadEvenlyAndNoOtherMoves`.

## Cost

None.
