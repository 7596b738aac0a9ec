# No chunk falls back if the first store is silent and the others refuse

## Found by

The helper who tried to break the new routes of deep buckets.

## Symptom

One store was cut off from the workers, and the other two had no room for a bucket. After 865 retries no chunk had loaded a snapshot, and the first chunk replayed the whole chain: 60 s, against 27 s with that store dead.

## Cause

The worker returned to the silent store at every attempt, and dropped the errors of the move that should have replaced it.

## Fix

A silent store is passed over once the move has failed, and then counts as absent (6632ec72). The case takes 42 s.

## Test

`TestRefusalBesideASilentStoreIsFinal`.

## Cost

None that was measured.
