# An upload during a store's removal left the node with that store

## Found by

A model acting as an independent tester.

## Symptom

With `replicas=1`, uploads reached a draining store while the other store persisted its removal. `store drain` exited 0, the watermark
passed those ledgers, and they gave 503 until they were replayed. 3652da2 has the bug too.

## Cause

The leader checks that a store is dispensable only when its removal starts. Until the removal was committed, new copies on that store still counted as replicas for stitching.

## Fix

A draining store that is no longer in the record's `Members` is leaving, and its copies do not count as replicas for stitching. They stay readable
and may be copied; what is not copied in time is replayed, above the watermark. The state follows from the record, so a new leader has it too, and
`--cancel` ends it. Objects need no rule of their own: a store accepts a segment only if it has that segment's objects.

Not counting any draining store was considered. The watermark would then wait for a copy of every upload that is in flight when a drain begins.

## Test

`TestUploadDuringAStoreRemovalIsNotStitched` fails without the fix for one and two replicas, a short segment and a restart of the leader. Its case
with a cancelled drain passes either way. The script is `testdata/bugs/drains/upload_during_store_removal.py`.

## Cost

The watermark waits for the copy or replay of such an upload; not measured.
