# The watermark waited for the only copy on a dead store

## Found by

A model acting as an independent tester.

## Symptom

A store acknowledged a segment and died with the worker. The other workers stayed idle for `store_timeout`, by default up to an hour.

## Cause

The scheduler counted an absent store's copy as coverage, but stitching needs a readable one.

## Fix

After 5 s of absence, a store's segments above the watermark no longer count as coverage. Stitched segments still wait for `store_timeout`.

## Test

`TestUnstitchedSegmentOfAnAbsentStoreIsReplayed`.

## Cost

With one replica, an absence of over 5 s during a sync starts the replay of that store's unstitched segments. Not measured.
