# `provenance` ended below the watermark during a repair

## Found by

A model that reviewed the manual. Commit 73c78aa then only narrowed the manual.

## Symptom

With the watermark at 319 and the unfinished segment lost, a restarted node listed ledgers 1 to 255 in status and in the audit report.
With the catalog and ledgers 128 to 255 lost, it listed 1 to 127, although it served 256 to 319.

## Cause

The list came only from the stitcher, which a new leader rebuilds in order and which stops at the first segment without a receipt. The catalog had no provenance of the unfinished segment.

## Fix

Above the stitcher's end, the list continues with the receipts of the readable segments, and then with the provenance of the unfinished segment, which the catalog now saves.

Ledgers that lost every copy and have no record in the catalog are omitted, since nothing tells how they were obtained. They are in `unavailable_ranges`, and the repair lists them again.
A catalog has no such record if it was lost too, if an earlier release last wrote it, or beyond the first 2,048 elements of the unfinished segment.

## Test

`TestProvenanceReachesTheWatermarkDuringARepair` and `meta/provenance_ends_during_repair.py`, also with `--lost-catalog`. All fail without the fix.

## Cost

One optional field in the catalog's metadata, with one element for each change of method or source in the unfinished segment. While a lost catalog is rebuilt, status visits each segment. Not measured.
