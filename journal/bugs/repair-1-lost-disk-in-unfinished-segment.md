# A lost store disk halted the repair of an unfinished segment

## Found by

A model acting as an independent tester.

## Symptom

With the watermark past the first checkpoint of an unfinished segment, a restart without the only store's directory stayed `repairing`, with a false "no good copy of the stitched meta".

## Cause

The catalog had the digests of full segments and of the watermark; only stores had those in between. The worker read a missing digest as the zero hash.

No test combined the conditions. `empty-disk-only-store` leaves the leader running, which has the digests in memory. The end-to-end repair tests of stitched meta have
segments of one checkpoint and delete only `segments/`, so the store keeps its digests. The coordinator's tests have fake workers.

## Fix

The catalog saves the digests of the unfinished segment. Where it lacks them, as that of an earlier release does, the worker chains the digest over its own output.
If it has no digest to start from, only the stitcher compares. Without the catalog's digests, the worker cannot select among differing meta sources in the earlier checkpoints.

## Test

`TestLostStoreDiskIsRepairedWithinAnUnfinishedSegment`, `TestRepairChainsOverCheckpointsWithoutAStitchedDigest` and `core/lost_store_disk_halts_repair.py`.

## Cost

One hash in the catalog's metadata for each checkpoint of the unfinished segment, and one more.
