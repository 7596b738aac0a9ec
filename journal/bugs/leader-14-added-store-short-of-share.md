# An added store stayed short of its share

## Found by

A model acting as a developer, by repeating that test.

## Symptom

`TestStoresAreAddedDrainedAndReplacedWithoutDowntime` hung in 3 of 47 runs, with 14 or 15 of 16 segments on the added store.

## Cause

The moves ended when the store had its share. The surplus copies are deleted only after a verification, and the store could have the most segments by then, so it lost its new copy.

## Fix

The store stays the receiver until no verification is pending. Another added store may take over once the first has its share, so a verification that never ends blocks nothing.

## Test

`TestMovesContinueIfASurplusDeletionTakesACopyFromTheAddedStore` fails without the fix.

## Cost

Not measured.
