# A failing `admission_directory` marked the data disk as slow

## Found by

A model acting as an independent tester.

## Symptom

While writes to that volume failed after 6 s, status called the data disk slow. With 30 s, the store refused uploads and the watermark stalled for 10 s.

## Cause

[The retry](operator4-4-admission-not-retried.md) went through the watchdog of the data disk.

## Fix

That directory has its own watchdog, and its blockage is reported as an error of the admission.

## Test

`TestBlockedAdmissionDirectoryDoesNotBlockTheDataDisk` fails without the fix. `identity/admission_retry_blocks_data_disk.py`.

## Cost

None measured.
