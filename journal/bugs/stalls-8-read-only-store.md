# A store did not start on a read-only disk

## Found by

A model acting as an independent tester.

## Symptom

A store whose disk was remounted read-only served until its restart, and then exited 1 with "sync record". So did one whose `index/`, `quarantine/` or `found/` could not be listed.

## Cause

The start syncs the record and two directories, moves duplicate files and lists the other directories. Every error but a full disk ended it.

## Fix

Those writes tolerate a read-only file system. An auxiliary directory that cannot be listed is reported and counts as empty, so the index is rebuilt. A directory of format 1 still needs a writable disk for its upgrade.

## Test

`TestStoreStartsOnAReadOnlyDisk`, `TestStoreStartsWithAnUnreadableAuxiliaryDirectory`, which omits `found/`, and `storage/read_only_store_does_not_start.py`.

## Cost

None.
