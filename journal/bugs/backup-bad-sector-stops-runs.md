# A bad sector in an old segment kept later ledgers out of a backup

## Found by

A model acting as an independent tester.

## Symptom

With EIO on one kept file, every run failed before it published the new ledgers.

## Cause

A regression of [the check of kept files](backup-keeps-damaged-segment.md): any failure other than damage ended the run.

## Fix

A file that gives EIO is replaced. After any other failure of the check, the run keeps the files, publishes the new ledgers, and then exits 1.

## Test

`TestUnreadableSegmentKeepsNoLaterLedgerOut` and `backups/bad_sector_stops_backups.py`.

## Cost

None known.
