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

## Second reading

A second model found a product bug behind it: [time in which the process did not run counted against its disk](sources-1-paused-store-blames-disk.md). That is fixed.

The timeout of 30 s stays in these two tests. Their disk is itself a computation, so it is really slow while the store's timers run, and no store can tell that from a slow device.
They assert nothing about that timeout, and the watchdog's own tests check it exactly under `testing/synctest`.
