# A setting was acknowledged without the stores

## Found by

A model acting as an independent tester.

## Symptom

`settings set` exited 0, and the loss of the catalog reverted it.

## Cause

The waiver of the stores' majority for drains applied to every request.

## Fix

Settings need the majority. A drain that the stores cannot persist yet says so. Without a majority, a drain no longer needs `replicas` remaining stores, or the two rules would deadlock.

## Test

`TestSettingIsRefusedWithoutAMajorityOfTheStores` fails without the fix.

## Cost

No setting changes without a majority of the stores.
