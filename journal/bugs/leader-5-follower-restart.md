# Open: a second coordinator's restart makes a running node wait for every store

## Found by

A model acting as an independent tester.

## Symptom

With one coordinator and one store of three down, a restart of the follower made status 503 and stopped the sync until that store returned or was drained.

## Cause

A restarted voter may have been rolled back, and may elect a coordinator that lacks entries. The next leadership is therefore cold, and [a cold one waits for every store](record-1-watermark-falls-after-cold-start.md), since the stores that it has heard may have been rolled back too.

## Fix

None is safe. The leader has exactly the inputs of [drained stores that kept running](leader3-1-drained-majority-ends-cold-start.md) beside a rolled-back coordinator, where any report is stale. It takes two coordinators and a store that are down together.

The following fix was made, and undone for that reason.

A running process cannot have been rolled back. A store's hello states whether its process has accepted a record, and a leader confirms its term before each store session, so such a record is no older than any that the store has acknowledged. The cold start ends once a quorum of such stores is heard, no heard record is newer than the catalog, and a running coordinator has seen a recovered leader (`Machine.isCatalogCurrent`).

The unheard store may hold uncommitted settings or members with higher versions, which would replace acknowledged ones on its return. A second model found that by reading. The leader therefore skips 2^20 versions (`TestUncommittedChangesOfAnUnheardStoreReplaceNoLaterOne`). Ordering by epoch would not do, since the lost leadership may have the same or a higher one. The versions can still collide if the rollback erased a leadership that had itself skipped them.

Rejected:

- A majority that confirms this process's last leadership, as suggested. The restarted coordinator can win the election, and a rolled-back store would confirm too.
- The same rule without a running coordinator, which would also spare a single coordinator the wait. Paused stores that were drained meanwhile would confirm a restored catalog.

The wait stays if a second store restarts too, since a rollback of it and of the coordinator gives the same inputs.

## Test

`follower_restart_causes_cold_start.py` is an expected failure.

## Cost

The node waits until the store returns or is drained.
