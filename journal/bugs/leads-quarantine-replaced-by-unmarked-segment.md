# A quarantined segment was deleted for one that was never stitched

## Found by

A model acting as an independent tester, by reading. Two tests reproduced it in process.

## Symptom

A file left `quarantine/` for good when an upload of other content covered its range, on the same store or on enough others. It may have been intact, and the last copy.

## Cause

`holdsIntactCopy` and `isReplaced` compared only ranges.

## Fix

A replacement counts only if it is marked as stitched, or is on the same store and has the same ID.

## Test

`TestQuarantinedSegmentOutlastsAnUnmarkedOneOfOtherContent` and `TestQuarantinedFileOutlastsAnUnmarkedSegmentOfAPeer`.

## Cost

A damaged file above the watermark may stay until its range is stitched. Not measured.
