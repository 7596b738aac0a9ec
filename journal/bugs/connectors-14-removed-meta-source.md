# A removed meta source could not be configured again

## Found by

A model acting as an independent tester.

## Symptom

After `mirror remove` of a lake, `--meta-source` with it was ignored without a message.

## Cause

Only adding a mirror cleared a removal, and that also made the lake a mirror.

## Fix

`sync` [applies its flags](operator-5-sync-ignores-mirror-flag.md). In a cluster, `mirror add --no-check` restores a meta source as one, and status names that command if none is left.

## Test

`TestFlagsRestoreARemovedSourceAtTheNextStart`, `TestAddingARemovedMetaSourceRestoresIt`.

## Cost

None known.
