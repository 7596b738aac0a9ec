# The final `verify` of a run needed a store that had never joined

## Found by

`sim campaign --kinds restore --seeds 25`.

## Symptom

Three of five runs failed with `gap`: `verify` got 503 from the store whose writes fail from the start.

## Cause

The harness. It expects a store with failing writes to keep serving, as promised. In these runs the fault preceded the store's identity, so it had never served. It held no segment, status named its disk,
and it answered 503, which breaks no promise.

## Fix

The history and the data are checked with the fault active, as before. If the store had no identity file when the fault fired and still has none, the fault then ends, the store must serve without a restart, and the same `verify` runs through all stores.
The scenario, its seed and its timeouts are unchanged. Skipping `verify`, as for a lost store, was rejected as less strict.

## Test

The seed passed six of six runs, four of them with the fault before the identity.

## Cost

None.

## Recurrence

`sim campaign --kinds store-writes --seeds 856652373` failed in the same way, on busy cores. A new store now writes its identity file twice: for its first vote, and again once the node's chain is committed.
The fault fell between the two, so the file existed although the store had never served. The harness now asks whether the store has ever opened its segments.
`TestWriteErrorsEndForVerifyOnlyIfTheStoreHasNeverOpenedItsSegments` has each case, since a real run rarely meets that interval.
