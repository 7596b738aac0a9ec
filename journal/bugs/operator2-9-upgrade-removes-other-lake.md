# After an upgrade, the removal of one lake also removed another lake of its host

## Found by

A model acting as an independent tester.

## Symptom

A cluster of 3652da2 had the meta sources `HOST/ledgers` and `HOST/OldLedgers`, and the second was removed. After the upgrade the node had no meta source, and halted. No release had this bug.

## Cause

That release stored the removal as `HOST/***`. Since every path element is hidden, the comparison matched it with any lake of that host and depth.

## Fix

A stored removal is compared with the present name and with the name that 3652da2 computed from the full URL, so it removes the same sources as in that release.

## Test

`TestRemovalByAnEarlierVersionKeepsTheOtherLakesOfItsHost`, and `meta/upgrade_removes_other_lake.py`.

## Cost

The rule by which that release recognized a key stays in the code, for this comparison only.
