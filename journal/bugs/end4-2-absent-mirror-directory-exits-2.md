# `sync` exited 2 for a mirror directory that was absent for a while

## Found by

A model acting as an independent tester.

## Symptom

A synced node restarted while one of two mirror directories was absent, or its `stat` gave EIO. It exited 2, for which the service unit does not restart it.

## Cause

The check of the flags could not tell a volume that is not mounted yet from a mistyped path, and reported both as wrong input. So did that of `--meta-source`.

## Fix

The check now follows the read of the stores' record, whose settings list the node's sources. A listed mirror gets the probe's warning, as an unreachable URL does.
For a listed meta source `sync` exits 1, so its service unit restarts it. Any other path still exits 2, as in 3652da2.

## Test

`TestSyncTreatsAnAbsentDirectoryOfAStoredSourceAsAnOutage` fails without the fix. `commands/absent_mirror_directory_exits_2.py` passes, also with `FAULT=eio`.

## Cost

An unfinished node whose only mirror is absent waits for it, also with `--exit-when-synced`, as it already did for an empty mount point. In one run it was synced 2 s after the directory returned.
A directory that contradicts the flags is now reported before a mistyped path.
