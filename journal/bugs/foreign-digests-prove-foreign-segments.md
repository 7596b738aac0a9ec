# Another node's digests or marks made a store serve its segments

## Found by

Two models: one acting as an independent tester, for the digests, and the one that fixed the caches, for the marks.

## Symptom

A stopped store got the `segments/` of a fork, with its `digests`, or with its `stitched` if both nodes had one `node_id`. Until a leader compared its inventory, it served the ledgers of the fork, and answered 404 for its own transactions.

## Cause

The store compared the two files only with each other, and the marks won. Nothing tied the digests to the record.

## Fix

The record of the store has the count and the last of the digests that it has synced. At the start, digests that have that end decide over the marks. Digests that contradict it are discarded, with the marks that agree with them. A file that is too short to compare is kept only as far as the marks confirm it.

The digest of the watermark could not serve: within a checkpoint it needs a segment that the store may not hold. Seeding the checksums with the node ID would have needed a migration of the file, and would not tell apart two nodes with one ID.

The first version compared the marks with the watermark too, so marks and digests of one fork seemed to contradict each other, and the marks stayed.

What remains: both files together from a shorter fork with the same `node_id`, and the first start after an upgrade, whose record has no such end yet.

## Test

`TestFilesOfAnotherNodeDoNotProveItsSegments`, `identity/foreign_digests_prove_foreign_segments.py` and `identity/foreign_marks_count_without_coordinator.py`.

## Cost

None: the end is saved in the write of `Committed`.
