# A page of another index file gave "not found"

## Found by

A model acting as an independent tester.

## Symptom

With one page of an index file replaced by the page at the same offset of another, stitched transactions were 404, and `verify` passed a file that was overwritten whole.

## Cause

A checksum was seeded only by its offset, and partitions of transaction hashes have the same layout in every file.

## Fix

Each file has a random salt in the seed of its checksums, stored in the trailer's first word. The scrub compares the salt at the path with the open file's. A file of an earlier release has the salt 0, and is rewritten by a merge of that one file, without reading a segment. A block must also start with its fence, which protects such a file until then.

The fence alone was the suggested fix. It leaves the filter lines, where a foreign line also answers that a key is absent.

## Test

`TestPageOfAnotherFileNeverHidesAKey` and `TestScrubDetectsAnotherIntactFile` fail without the fix. `TestFileWithoutSaltIsRewrittenWithoutReadingASegment` covers the upgrade. `foreign_index_page_not_found.py` and its control pass.

## Cost

Each index file is rewritten once after the upgrade (not timed). An earlier release takes a salted file for damaged, and rebuilds it.
