# A resumed Parquet export could not notice damage in a file that it kept

## Found by

A review of the export.

## Cause

A second run read only the footers, and nothing in a file covered all its bytes. Parquet's checksums cover the content of pages, but neither their headers nor the footer's statistics, by which a reader skips rows.

## Fix

The footer has the XXH64 of the whole file, computed with zeros in its own position. A run reads each file of its range before it keeps it, and writes the partition of a damaged one again.

| Rejected | Reason |
|---|---|
| Check only with `--check-files` | Chosen first, since a run that adds a day of ledgers downloads the whole export. A model acting as an independent tester then showed exit code 0 beside a damaged file. `--from` already limits the reading, and `backup` checks by default too |
| Decode every page with the library | It misses the headers and the footer, and parses damaged sizes |
| A manifest of checksums | It can disagree with the files after a kill |

## Test

`TestParquetExportReplacesADamagedFile` changes each byte of two files in turn, and repairs a partition of which the request has only a part.

## Cost

About 50 bytes in each file. A rerun reads its range; with `--check-files=false`, damage stays unnoticed. A damaged description in a footer can look like another chain's or program's file; the export then exits 1 and names it.
