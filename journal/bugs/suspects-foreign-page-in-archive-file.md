# A page of another segment was served

## Found by

A model acting as an independent tester.

## Symptom

One page of a segment was replaced by that of another network's segment of the same range. `/archive/` answered 200 with binary data for a state file. If the two blocks had the same layout, a read returned a ledger with other results and meta. The scrub, copies to replicas and backups accepted the file.

## Cause

The seed of a page checksum has only the first ledger and the page number.

## Fix

A store records the checksum of every page when it receives a segment, and each read compares its pages with that list. It is saved in `checksums/` without a sync. A segment without an intact list, as after an upgrade or a power loss, gets one once all its hashes are recomputed: in the background, or by the first read.

| Option | Why not |
|---|---|
| Decode and hash each archive file before it is served. This was the first fix, and is removed | It left ledger blocks, tables, files above 32 MiB and later chunks from another replica |
| Also compare each ledger with its running digest | It hashes every byte read, and the digest's own table is in unproven pages |
| A seed from the network and the start hash | A short segment and the full one have the same, as do forks. The ID is known only after the last page, and a random seed breaks determinism |
| The list within the segment | Every existing file would be rewritten |

## Test

`TestPageOfAnotherSegmentIsNeverServed` returns wrong ledgers without the fix. Also `TestArchiveFileWithAPageOfAnotherChainIsReadFromAReplica` and `identity/foreign_segment_page_is_served.py`.

## Cost

One more file for each segment, of 0.1% of its size, and one more read when a segment is opened. A store reads a segment twice when it uploads a backup.

`BenchmarkPageChecksums` has a cached segment of 4.3 MB. Three alternated runs on four cores of a machine at a load of 68 gave:

| Operation | Before | After |
|---|---|---|
| Put | 54 to 57 ms | 51 to 60 ms |
| Read of a ledger | 0.39 to 0.45 ms | 0.34 to 0.42 ms |
| Open and read | 0.46 to 0.51 ms | 0.47 to 0.66 ms |
| The same without a list, once for each segment | 0.45 to 0.50 ms | 21 to 27 ms |
