# A drained store that never wrote its record joined again under a later leader

## Found by

A model acting as a developer, as the remainder of [an earlier fix](storage3-2-drained-store-rejoins.md).

## Symptom

A store with a full disk was drained and kept running. After a change of leader and the repair of its disk, it was a member again.

## Cause

Only the leader's memory distinguished it from a new store that reuses the name. Its hello was also that of a new store, since it had no identity.

## Fix

A hello states whether a leader has admitted the process. An admission ends an earlier drain of the name, so such a process without a record is the drained one.
A restarted process on an empty directory is still a new store.

A list of these stores in the catalog was tried first. Alone it did not help. With the hello, a model acting as an independent tester showed the bug again after the loss of the catalog. It was removed.

## Test

`TestDrainedStoreWithoutARecordStaysDrainedUnderALaterLeader`, `TestDrainedStoreWithoutARecordStaysDrainedWithoutACatalog` and `drains/drained_unwritable_store_after_failover.py` fail without the fix.

## Cost

The hello has a new optional field. Like any drained store, this one no longer counts toward `stores` in a cold start. If a leader fails between the admission
of a new store under a drained name and its next write of the catalog, that store stays drained until `store drain --cancel`.
