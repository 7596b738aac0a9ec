# Open: `sync` exits 2 for a mirror directory that is absent for a while

## Found by

A model acting as an independent tester.

## Symptom

A synced node restarted while one of two mirror directories was absent, or its `stat` gave EIO. It exited 2, for which the service unit does not restart it.

## Cause

The check of the flags cannot tell a volume that is not mounted yet from a mistyped path, and reports both as wrong input.

## Fix

None was tried.

## Test

`restore/absent_mirror_directory_exits_2.py` is an expected failure.

## Cost

None.
