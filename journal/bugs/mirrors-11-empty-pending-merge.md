# A false pending merge of 0 bytes was blamed on the worker's disk

## Found by

A model acting as an independent tester.

## Symptom

The lease ended as `local_error`, and status reported a damaged local file.

## Cause

Mapping an empty file fails, which counted as a disk error.

## Fix

A fetched bucket without content is malformed, so the state file that named it is refuted.

## Test

`TestFetchedBucketWithoutContentIsNoDiskError`.

## Cost

None.
