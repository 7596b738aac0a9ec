# Open: `backup` exits 0 beside a damaged file of an earlier run

## Found by

A model, while it fixed related bugs.

## Symptom

`backup` exits 0 beside a damaged file of an earlier run. `verify --backup` names the file to delete.

## Cause

A run does not reread the files that it keeps.

## Fix

Open. No fix has been tried.

## Test

`operator/backup_keeps_damaged_segment.py` runs as an expected failure.

## Cost

None.
