# A backup that ended before ledger 63 did not restore

## Found by

A model acting as an independent tester.

## Symptom

The printed command exited 1 with "not a history archive".

## Cause

Such a backup has no header file and no state file. The check before a sync needed one, and so did the search for the passphrase.

## Fix

The check accepts such a source by its manifest. The passphrase of a manifest is a candidate, which the trusted chain must prove like any other.

## Test

`TestBackupBelowTheFirstCheckpointIsUsable`, `TestBackupBelowTheFirstCheckpointIsRestored`, and `backups/backup_below_first_checkpoint.py`.

## Cost

None.
