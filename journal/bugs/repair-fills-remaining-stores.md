# A repair or a drain filled the other disks, and stopped the watermark

## Found by

A model acting as an independent tester.

## Symptom

With a third of each disk free, status said that the node survives the loss of a zone. After `store_timeout` the repair filled both remaining disks, and the watermark stood. A drain that did not fit was accepted, with the same result.

## Cause

Only moves looked at free space. A copy for a repair or a drain took any store that was not full yet.

## Fix

All copies share one account of each disk (`inventory/space.go`): its free space and its bucket cache, less what the store needs for its index, less the copies in flight, and less a twentieth of the disk while the node has ledgers to come. Only a segment that the watermark waits for may take more. Status says how many bytes wait, and at which stores. A zone whose copies would not fit has that as a risk, and such a drain is refused.

The threshold of the moves, a ninth, was the first idea. On a disk of 5 TB it would leave segments with one copy beside 550 GB of free space, and on a small one it is less than the store reserves for itself.

The first check of a zone or a drain compared the leaving stores' bytes with the sum of the others' space. A tester broke it both ways: it refused a drain that needed no copy, and it counted the space of a store that had
the segments already. The inventory now keeps the bytes of each set of holders. The check compares the needed copies with all the space, and for each store those that it cannot take with the space of the others.

## Test

`TestCopiesOfOldSegmentsLeaveSpaceForNewLedgers`, `TestRepairWaitsForSpaceWhileTheWatermarkAdvances`, `TestDrainThatDoesNotFitIsRefused`, `TestMissingSpaceCountsOnlyTheCopiesThatAreNeeded`, `drains/drain_that_needs_no_space_is_refused.py`, `storage/unequal_disks_hide_missing_space.py`, `storage/repair_fills_remaining_stores.py` and `storage/drain_fills_remaining_stores.py`. `repair_fills_remaining_stores.py` now passes as soon as status admits the risk, so `storage/repair_leaves_space_for_new_ledgers.py` kills the zone regardless.

## Cost

Segments can stay with one copy beside a twentieth of a disk. Three zones need 40% of their space free, not a third.
