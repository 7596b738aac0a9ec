# A second follower replaced the meta of synced ledgers

## Found by

A model acting as an independent tester.

## Symptom

Behind a load balancer whose servers differ in unproven values, 9 reported ledgers later had other meta and other content digests.

## Cause

The stitcher compared digests only at checkpoints and at the end of a path, so a segment that passed the watermark within a checkpoint was accepted unchecked. Short segments were linked by header and
state hash alone, so a path could also mix two followers' meta, and report a digest of bytes that no store served.

## Fix

Receipts carry the running digest before their first ledger, and a path must link by it. Up to the watermark a break is blamed on the earlier segment, and above it on the later one.
A segment that passes the watermark within a checkpoint is stitched only after a holder has read its running digest there. Other segments advance the watermark meanwhile.
Stitched short segments are deleted only once their replacement is stitched and reported, and [clients read only marked segments](storage-1-segments-believed-by-name.md).

Requiring a follower's first segment to end at the watermark was rejected: the other follower moves the watermark, and a repair or a clone passes it too.

## Test

`TestOtherMetaNeverReplacesStitchedShortSegments`.

## Cost

One round trip to a store for such a segment. Not measured.
