# A drained store that never wrote its record joined again under a later leader

## Found by

A model acting as a developer, as the remainder of [an earlier fix](storage3-2-drained-store-rejoins.md).

## Symptom

A store with a full disk was drained and kept running. After a change of leader and the repair of its disk, it was a member again.

## Cause

Only the leader's memory distinguished it from a new store that reuses the name. Its hello was also that of a new store, since it had no identity.

## Fix

The catalog holds the drained stores that have no record, and a hello states whether a leader has admitted the process.
The first alone was tried, and the script still showed the bug. A restarted process on an empty directory is still a new store.

## Test

`TestDrainedStoreWithoutARecordStaysDrainedUnderALaterLeader` and `leader/drained_unwritable_store_after_failover.py` fail without the fix.

## Cost

The catalog's metadata and the hello each have a new optional field. If a leader fails between the admission of a new store under such a name and
its next write of the catalog, that store stays drained until `store drain --cancel`.
