# `backup` exited 0 beside a damaged file of an earlier run

## Found by

A model, while it fixed related bugs.

## Symptom

After one flipped bit in a segment, `backup` exited 0 and `verify --backup` exited 1.

## Cause

A run believed the names and sizes of the files that it kept. Rewriting a segment also kept any bucket object that was not empty.

## Fix

`backup.Checker` holds the checks of a range, and both commands use it. A run rewrites a range that fails them, and checks it again. If the node's own copy fails, the run writes the other ranges and then exits 1.

Two cheaper designs were rejected. A list of damage left by `verify` needs `verify` to write, and to have run. Sizes and times of files do not change with bit rot.
`--no-check` keeps the earlier behaviour, for frequent runs on a large backup.

## Test

`TestBackupRepairsEveryDamagedFile`, `TestBackupRepairsADamagedObject` and `backups/backup_keeps_damaged_segment.py`.

## Cost

Each run reads the whole backup through the command, and takes about the time of `verify --backup`. Not measured at scale.
