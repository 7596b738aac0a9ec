# After a drain, a restart of the coordinator stopped the node

## Found by

A model acting as an independent tester.

## Symptom

With `stores = 3` and one store drained, a restart of the only coordinator gave 503 "2 of 3 have connected", although every store ran.

## Cause

[A cold start](record-1-watermark-falls-after-cold-start.md) waits for the count, since every heard disk may be a copy from before a replacement joined.

## Fix

[A store that has kept running](leader-5-follower-restart.md) has no restored disk. If every member is such a store, no named store is absent, and no record is newer than the catalog, the count is not awaited.

The wait stays if a member has restarted too. With all of them restarted, the inputs are those of `catalog_between_drain_and_replacement.py`. It also stays for a drained store that is stopped and still in `store_names`.

## Test

`TestDrainedStoreLeavesAfterItsSegmentsAreCopied` has its earlier assertion back, and fails without the fix. It and `TestEmptyMajorityWaitsForTheIntactStoreOrItsDrain` now restart stores where they require the wait. `restart_after_drain_awaits_running_store.py` passes.

## Cost

None.
