# A store's segments were believed by their file name

## Found by

A model acting as an independent tester.

## Symptom

Segment files of another network, copied into a stopped member, were served by every store while the node was `synced`. With one replica, 3 to 5 of 16 stitched segments were deleted as surplus.

## Cause

A store served the longest file below the watermark, and reported full segments by range alone. The leader counted them as replicas without a comparison.

## Fix

Clients read only segments that are marked as stitched. The leader marks each copy by its ID, once the catalog has a watermark at or above it, and before the store acknowledges that watermark.
The inventory carries the IDs. A mismatch is no replica and moves to `foreign/`. Unmarked segments form their own part of the index coverage, so a miss in them proves nothing. Workers, copies and `verify` still read them.

The same mistake existed above the watermark: copied files of a longer fork continued the prefix by their boundaries, and were stitched beyond every trusted hash. A store now logs the IDs that it receives,
and the leader sets other files above the watermark aside as found. Requiring an anchor for each segment instead would stall on followers' segments, which have none.

Options that were rejected:

- One list of all stitched IDs on every store. It needs a second list for short segments, and rules for a leader that knows less than the store. A mark for each held copy needs neither.
- Serving everything on an upgraded store until the first marks arrive. Instead, a starting store compares its unmarked segments with its own digests and watermark. That also makes a sync of the marks unnecessary.
- Failing at once on an unmarked segment. A watermark needs only a majority of the stores, so a client can hear of it before the holder. A read now retries for up to 3 s while some store has the ledger unmarked.

Index entries of a removed foreign segment can stay in a merged file. They are only candidates, which searches confirm against the ledger.

## Test

`TestSegmentsOfAnotherChainAreNoReplicas`, `TestClientsReadNoUnmarkedSegment`, `TestFileOfUnknownOriginDoesNotExtendThePrefix`, `TestInventoryTellsCopiedFilesFromUploads` and `TestRestartKeepsOnlyTheStitchedContent`.

## Cost

A power loss on all holders can cost the replay of their latest unstitched segments. Two new files of 20 bytes a segment, and 9 bytes a segment in each inventory. The first start after an upgrade reads the footer of each segment. That time was not measured.

`BenchmarkCoordinatorAtFullSize` (187,500 segments, emulated stores) ran once before and twice after the change, on a loaded machine and not alternated:

| Seconds | Before | After |
|---|---|---|
| Failover midway | 2.9 | 2.0, 2.0 |
| Failover when synced | 2.7 | 4.4, 3.2 |
| Rebuild of the catalog | 4.4 | 6.2, 7.1 |
