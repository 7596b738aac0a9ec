# A kill during the rewrite of cloned segments quarantined intact ones

## Found by

A model acting as an independent tester.

## Symptom

After the restart, a read failed, `verify` exited 1 and status blamed the disk, until the recheck readopted the segment.

## Cause

A [rewritten file](k28-key-in-cloned-segments.md) can have the size, and so the name, of the old one. The old checksum file was then accepted until the next flush replaced it.

## Fix

Checksums are accepted only if they match the pages with the provenance. Otherwise they are proven again by the segment's hashes, like absent ones. Deleting the checksum file before the rename would have raced with a flush, and missed a repair by a copy with another provenance.

## Test

`TestChecksumFileOfAReplacedFileIsIgnored` and `storage/rewritten_segment_has_stale_checksums.py` fail without the fix.

## Cost

The first read of an opened segment reads its provenance again. Not measured.
