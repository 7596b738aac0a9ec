# A rebuild of the index delayed a store's start, refused searches, and was invisible

## Found by

Models acting as independent testers.

## Symptom

After a power loss, a store took up to 15 s to join. After an upgrade, balances and searches were 503 for the whole rebuild.
`status --wait` exited 0 during a rebuild, so the next step of a rolling restart ended searches.

## Cause

`index.Open` built up to 256 runs before it returned. With more, it built all by ascending ledger, so the few segments without any run came last. Only a metric counted them.

## Fix

[`Open` waits for no run, and segments without one go first](../index-ownership.md#a-start-without-the-index). Stores report their unindexed segments, status shows them, and `status --wait` waits for them.

## Test

`TestOpenDoesNotWaitForRuns`, `TestNodeIsSyncedAgainOnlyOnceItsOnlyStoreCanSearch`, `TestSegmentsWithoutARunAreIndexedFirst`, `TestSearchAfterARestartWaitsForAFewUnindexedSegments` and `TestWaitLastsUntilTheConnectedStoresHaveTheirIndex`.
The scripts are `operator/upgrade_refuses_searches_until_index_is_rebuilt.py` and `storage/status_wait_ignores_index_rebuild.py`.

## Cost

The only store of a node is reachable before it can search. A search then waits up to 3 s, and is 503 after that.
