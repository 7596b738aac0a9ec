# A replica that was absent at stitching needed a leader

## Found by

A model acting as an independent tester.

## Symptom

A store stopped with segments above the watermark, and returned after they were stitched, while the coordinator and the other holder were down. Those ledgers answered 503. The marks of stitched segments had introduced this.

## Cause

Only the leader, or the holder's own record and digests, could mark a copy.

## Fix

Every second, a store with unmarked segments asks its peers how far they know the stitched content, and sends them the receipts up to there. A peer compares them with its digests, watermark and marks, at or below its reported ledger. Proving each reply at the reading store instead would have touched every read and search.

## Test

`TestPeerProvesSegmentsThatNoLeaderHasMarked`.

## Cost

One or two calls a second to each peer while a store has unmarked segments. The time was not measured.
