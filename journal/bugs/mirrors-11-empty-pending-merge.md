# Open: A false pending merge of 0 bytes is blamed on the worker's disk

## Found by

A model acting as an independent tester.

## Symptom

A false pending merge of 0 bytes is blamed on the worker's disk.

## Cause

Mapping an empty file fails, which counts as a disk error.

## Fix

Open. No fix has been tried.

## Test

`mirrors/empty_pending_merge_bucket.py` runs as an expected failure.

## Cost

None.
