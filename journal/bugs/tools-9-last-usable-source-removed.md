# `mirror remove` accepted the last source that a repair needs

## Found by

A model acting as an independent tester.

## Symptom

The last lake of an `--engine meta` node, and the last archive beside a backup, could be removed. A segment that was then lost stayed unavailable.

## Cause

Meta sources had no minimum, and a backup counted as a mirror although it has no transactions files.

## Fix

Both are refused. A cloned node still counts, since it serves a whole archive. The engine `replay` may lose its last meta source: it can run without one, that is how a wrong lake is dropped,
and status then names the removal and the command that undoes it.

## Test

`TestLastArchiveBesideABackupIsNotRemoved`, `TestLastMetaSourceOfTheMetaEngineIsNotRemoved`.

## Cost

None.
