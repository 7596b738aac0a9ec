# `--audit-report` failed for a bind-mounted file

## Found by

A model acting as an independent tester.

## Symptom

After the whole sync, `sync` exited 1 with EBUSY and wrote no report. It was a regression of 347524d.

## Cause

The report was written only by a rename, which a mount point and a read-only directory refuse. `--output` had the same mistake.

## Fix

The complete temporary file is then copied into the existing one.

## Test

`TestOutputIsWrittenIntoABindMountedFile`, which needs the right to mount, and `audit_report_not_renamable.py`.

## Cost

That copy is not atomic. In a read-only directory it needs a writable temporary directory.
