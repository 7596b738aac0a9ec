# An export from a node without an engine removes pending merges

## Found by

A model acting as an independent tester.

## Symptom

An `--engine none` export onto an archive of the same chain exited 0, and its 342 pending merges became 0.

## Cause

Every state file whose bytes differed from the node's was replaced.

## Fix

Such a node keeps a valid state file with pending merges, if their outputs are in the archive. Without that condition, the state file of an
interrupted export would refer to an absent bucket for ever.

The same mistake elsewhere: a failed read of an existing file counted as damage, which could replace another writer's lake object and its events,
and each run rewrote a lake's `.config.json` without its unknown keys.

## Test

`TestExportWithoutAnEngineKeepsPendingMerges`.

## Cost

Not measured.
