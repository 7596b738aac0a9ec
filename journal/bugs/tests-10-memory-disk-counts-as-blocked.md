# A disk in memory counts as blocked under the race detector

## Found by

A CI run on an overloaded machine.

## Symptom

`TestObjectIsResumedCopiedServedAndRepaired` and `TestStoreWithAnOrphanObjectRelaysItsRequest` failed once on an overloaded machine with `disk is blocked`.

## Cause

Their disks are in memory, where a write or sync of the 17 MB object is a copy. With the race detector it took over 2.5 s, after which a store rightly refuses uploads.

## Fix

These two tests give their stores a disk timeout of 30 s. The tests of blocked disks keep the default.

## Test

Those tests. The failure was not reproduced.

## Cost

None.
