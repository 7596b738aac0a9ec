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
If it has no digest to start from, only the stitcher compares. Without the catalog's digests, the worker could not select among differing meta sources in the earlier checkpoints.

That case stayed open at first. Commit 3652da2 synced one unfinished segment from one of two differing lakes, and this version then ran with both:

| Loss | Checkpoints that differ | Result |
|---|---|---|
| The store's directory | 1 | Repaired in 8 of 8 runs; six were timed, at 0.7 to 20 s |
| The store's directory | 10 | Still halted after 90 s in 2 of 2 runs |
| The same, with only the original lake configured | 10 | Repaired in 2 of 2 runs |
| The same, after one run of this version | 10 | Repaired in 2 of 2 runs |
| Only the segment | 10 | Repaired in 2 of 2 runs |

A retry now takes all checkpoints without a digest or a stored copy from one source, where that source's copy is proven. The source is random for each lease:
retries rotate through the workers, so a counter in each would repeat the same source. A first version covered only replay leases, and a following node stayed halted,
since its follower does the repair. A follow lease does not state that it is a retry, so it always selects one source.

A segment that came from several differing sources in turn is still found only by chance. So is any while a source is down.

## Test

`TestLostStoreDiskIsRepairedWithinAnUnfinishedSegment`, `TestRepairChainsOverCheckpointsWithoutAStitchedDigest`, `TestRetryTakesCheckpointsWithoutAStitchedDigestFromOneSource` and `storage/lost_store_disk_halts_repair.py`.

## Cost

One hash in the catalog's metadata for each checkpoint of the unfinished segment, and one more. Without those digests, a retry reads every source, and waits one transient timeout for one that is down.
