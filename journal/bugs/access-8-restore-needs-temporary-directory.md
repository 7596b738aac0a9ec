# A restore from S3 needed a writable temporary directory

## Found by

A model acting as an independent tester.

## Symptom

With a read-only `/tmp`, as in the Kubernetes manifests, the restore stayed at ledger 0 and blamed the backup.

## Cause

For a content digest within a checkpoint, the coordinator copied the whole segment, above 8 MiB to a temporary file, to read one row.

## Fix

It reads the pages of that row with ranged requests.

## Test

`TestDigestWithinALargeSegmentNeedsNoTemporaryFile`.

## Cost

Not measured.
