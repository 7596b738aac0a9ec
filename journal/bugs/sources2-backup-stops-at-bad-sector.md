# A bad sector in an object, state, digest or last header file stopped every backup

## Found by

A model acting as an independent tester.

## Symptom

With EIO on one of those files, each run failed before it published the new ledgers.

## Cause

Only the check of kept ranges took EIO for a reason to replace a file. The code that replaces them, the digest files and the check of the output's chain read them again, and failed.

## Fix

All use `objectstore.IsBadSector`. An unreadable header file is skipped only if another file has shown the node's chain. An unreadable `backup.json` was [fixed later](backup-manifest-bad-sector.md).

## Test

`TestBadSectorInAnyKeptFileIsRepaired` and `backups/backup_stops_at_bad_sector.py`.

## Cost

None known.
