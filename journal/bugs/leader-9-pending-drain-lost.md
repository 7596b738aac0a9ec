# A drain that was not durable exited 0

## Found by

A model acting as an independent tester.

## Symptom

With two of five stores gone at a cold start, both drains exited 0. The coordinator had restarted between them, and the node still waited for the first store.

## Cause

A drain before the recovery is held in memory, because a restored catalog would repeat an outdated statement. The command printed that and succeeded. So did a drain that only the catalog held, for lack of a majority of the stores.

## Fix

Both exit 4, and name the stores that are still awaited. A separate code lets a script continue with the next drain, which exits 0 once the stores have persisted all of them. Saving the first drain was rejected, since it reopens the [fall after a restored catalog](record-1-watermark-falls-after-cold-start.md).

## Test

`TestDrainSucceedsOnlyOnceItIsDurable` fails without the fix. `acknowledged_drain_is_lost.py` passes. `drained_stores_return.py` is adapted to accept exit code 4 for its drains.

## Cost

A script that drains several dead stores must accept exit code 4.
