# Failing renames of a store filled `resolved_errors`

## Found by

A model acting as an independent tester.

## Symptom

While each rename failed with EIO, status had 32 errors for that fault and gained 2 to 6 resolved ones a second.

## Cause

The temporary name was removed only from errors with one path. A rename's error has two, so each attempt was another problem, and evicted an earlier one.

## Fix

A rename's error also names only the directory.

## Test

`TestFailedRenamesOfSegmentsHaveOneMessage` fails without the fix. `storage/store_write_error_floods_resolved_errors.py`.

## Cost

The message does not name the segment.
