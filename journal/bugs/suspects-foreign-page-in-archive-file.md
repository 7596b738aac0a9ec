# A page of another segment was served in an archive file

## Found by

A model acting as an independent tester.

## Symptom

One page of a segment was replaced by that of another network's segment of the same range. `/archive/` answered 200 with binary data for a state file.

## Cause

The seed of a page checksum has only the first ledger and the page number, and a state file or a gzip file was served with no other check.

## Fix

The store that opens a file for a client first decodes it, and compares a state with its header and a bucket with its hash. A mismatch quarantines the segment, and another replica answers.

That is a partial fix. Ledger blocks and tables, files above 32 MiB in a segment's own pages, and later chunks from another replica still rely on the page checksums. The complete fix, a seed for each file, needs a new format.

## Test

`TestArchiveFileWithAPageOfAnotherChainIsReadFromAReplica`, and `leads/foreign_segment_page_is_served.py`.

## Cost

Each request for a stored archive file decodes it once more, and one for a state file also reads the header file. Not measured.
