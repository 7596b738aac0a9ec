# The ledgers of a revoked segment stayed in the caches of every store

## Found by

A model that reviewed the design.

## Symptom

A store had served marked segments of a fork. After the leader had removed them and the node was synced, 18 ledgers and pages of payments were still the fork's, on all three stores.

## Cause

Only the store that removed a segment cleared a cache, and only that of its ledgers. Nothing invalidated a shard.

## Fix

[A generation in the record](../index-ownership.md#caches-and-shards) keys every cache and shard.

## Test

`TestPeerDropsTheLedgersOfARevokedSegment`, `TestNewContentGenerationDropsCachedPaymentsAndTokenSums`, `TestShardsAnswerForAllStoresAndAreNeverNeeded`,
`TestSegmentsOfAnotherChainAreNoReplicas`, and `identity/revoked_segments_stay_in_caches.py`.

## Cost

Such a removal makes every store copy its shard again.

That the store believed those marks at all is [another bug](foreign-digests-prove-foreign-segments.md).
`stitched` and `digests` would have to be bound to the node's instance ID, which changes their formats.
