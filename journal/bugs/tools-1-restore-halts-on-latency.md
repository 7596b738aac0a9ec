# A restore from S3 halted if a request took 50 ms

## Found by

A model acting as an independent tester.

## Symptom

The backup of a following node ended with 175 one-ledger segments. After 17 s its restore halted at ledger 0, blamed a missing transactions file, and exited 3.

## Cause

The digest of the last ledger was read by fetching every short segment in sequence, each with another read of the manifest. After 10 s replay took over, and a backup is no mirror.

## Fix

Only the last segment is read, a continuation costs one request, and the pages of digests are read 16 at a time. Without another mirror, replay waits for `transient_timeout`, and can then read the backup itself.

## Test

`TestShortSegmentsAreReadOnceAndMayBeReplacedMeanwhile`, `TestDigestPagesAreReadInParallel`, `TestClone/from_a_throttled_backup`.

## Cost

Not measured.
