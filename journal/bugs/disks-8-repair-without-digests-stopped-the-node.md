# A repair without digests ended every start of the coordinator

## Found by

A model acting as an independent tester.

## Symptom

The catalog, one segment and the store's `digests` were lost, and the lake differed in a value that no hash covers. The coordinator exited at every start, also with the corrected lake, and blamed a good segment.

## Cause

Only the watermark's content digest could reveal the wrong repair. A mismatch there, after unproven ranges, was a refusal, and the repair stayed on disk.

## Fix

The leader discards the unproven part of its prefix, and rejects the unmarked segments in it. They move to `found/` and are replayed again, with a backoff. The refusal remains if all or none of those segments are marked, since nothing then tells a repair from the original files.

That alone was not enough: after a restart, replay preferred the meta of the rejected file in `found/`, and so repeated the wrong repair. For a rejected range, found files are now the last resort.

## Test

`TestWrongRepairIsRejectedWithoutTheStoresDigests` and `TestReplayDoesNotPreferARejectedFoundSegment`.

## Cost

A correct repair beside a wrong one is replayed again too. Not measured.
