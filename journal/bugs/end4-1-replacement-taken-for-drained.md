# A replacement that was refused as a duplicate stayed drained

## Found by

A model acting as an independent tester.

## Symptom

A new store started on a full disk while the old one of that name ran. After the drain of the old one, the new one called itself drained until `store drain --cancel`.

## Cause

The refusal of a duplicate carries the settings, which the store took for [an admission](leader4-2-drained-store-rejoins-after-failover.md).

## Fix

That refusal does not set `WasAdmitted`.

## Test

`TestRefusalAsADuplicateIsNoAdmission` fails without the fix. `drains/replacement_is_taken_for_drained.py`.

## Cost

None.
