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

The first version also refused a node that its only lake had halted, which broke the script of [connectors 14](connectors-14-removed-meta-source.md). A halted node may drop the source.

## Test

`TestLastArchiveBesideABackupIsNotRemoved`, `TestLastMetaSourceOfTheMetaEngineIsNotRemoved`.

## Cost

None.
