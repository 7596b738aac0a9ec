# Found files were deleted by their range alone

## Found by

A model acting as an independent tester.

## Symptom

A fork's segments were moved into a stopped store in mid-sync. Those above the watermark went to `found/` and were deleted from there. Short ones below it were deleted as superseded. A found file was also deleted if its replacement had been damaged since it was written.

## Cause

The store deleted every found file up to the ledger that the leader counted as replicated, and every segment that the leader named.

## Fix

Before a found file leaves, the holders of all replicas verify the checksums of its stitched replacement. If its running digests differ from the stitched ones, it moves to `foreign/` with its objects, unless the node's own processes have produced it.
A segment of unknown origin that the leader deletes goes to `found/`, and so gets the same comparison. Objects of a segment in `foreign/` are no orphans.

A store that restarts forgets the origin of rejected uploads below its watermark. If one is still in `found/` then, it is kept as foreign.

## Test

`TestFilesOfAnotherChainAreNeverDeleted` and `TestFoundFileOutlastsADamagedReplacement`.

## Cost

Each replica of a found segment is read once more. The time was not measured.
