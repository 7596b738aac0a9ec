# Open: A store does not start on a read-only disk

## Found by

A model acting as an independent tester.

## Symptom

A store does not start on a read-only disk.

## Cause

It opens its files for writing.

## Fix

Open. No fix has been tried.

## Test

`stalls/read_only_store_does_not_start.py` runs as an expected failure.

## Cost

None.
