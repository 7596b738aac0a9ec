# One store's blocked disk stops a sync for good

## Found by

The helper who tried to break the new routes of deep buckets. The release has the bug too.

## Symptom

With one of three stores on a frozen file system, a sync of 0.9 s was unfinished after 120 s. Status named the disk.

## Cause

The load blocked in a system call, and the store sent keep-alives for it without a limit. A worker judges the lateness of lookups, but not of loads.

## Fix

Racing a load without progress was tried first (f45c9411). It made the hang more frequent, 8 of 8 runs: the download of a whole bucket has no rival, and a rival can be blocked too.
The store knows after 2.5 s that its disk is blocked, so `useBucket` now fails every wait while that lasts (7b9960fb).

That error first counted as one from which the store may recover, so the other stores' refusals never ended a query and no chunk fell back. It now has its own status, `ErrDiskBlocked`, and such a store counts as absent.

## Test

`mainjob/blocked_store_disk_hangs_bucket_load.py` and `TestRefusalBesideABlockedStoreIsFinal`. Twelve more runs with frozen disks, before and during the sync, gave the right digest.

## Cost

One timer for each request that waits for a load.
