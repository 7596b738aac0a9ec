# The second run of `backup` took too much memory on a small machine

## Found by

A model acting as an independent tester.

## Symptom

With uploads by the stores and one core, the first run took 6 MiB and the second over 900 MiB.

## Cause

A regression of [the check of kept files](backup-keeps-damaged-segment.md): it ran with the concurrency of the uploads, 8 for each store.

## Fix

At most one check runs for each core.

## Test

`TestChecksOfKeptSegmentsAreLimitedToTheCores` and `backups/second_backup_memory.py`.

## Cost

Fewer parallel reads from S3; not measured.
