# The printed restore command fails for `--engine none`

## Found by

A model acting as an independent tester.

## Symptom

The restore exited 1 and asked for the same engine.

## Cause

`backup` did not print `--engine`.

## Fix

It prints `--engine none`. The default engine restores the backups of the other two.

## Test

`TestBackupWithoutAnEngineIsRestoredWithItsPrintedFlags`.

## Cost

None known.
