# One bad sector in `record` kept a store from starting

## Found by

A model acting as an independent tester.

## Symptom

With `EIO` for the first read of `record`, the store exited 1 at every start.

## Cause

All four slots were read with one call. `digests` had the same pattern.

## Fix

Each slot is read separately. If a write in place fails, the file is replaced, since the start rewrites the slots and would meet the same sector.
An unreadable slot is not simply treated as damaged: if neither copy of a generation is intact, a passing error could roll the record back, so the start still fails.
Unreadable digests are reported and fetched from the leader.

## Test

`TestRecordOpensWithAnUnreadableSlot`, `TestStoreStartsWithUnreadableDigests`.

## Cost

None.
