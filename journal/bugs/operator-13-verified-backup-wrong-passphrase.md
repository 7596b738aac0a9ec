# A backup with a wrong passphrase passes `verify`

## Found by

A model acting as an independent tester.

## Symptom

With one flipped bit in the state file's `networkPassphrase`, `verify --backup` exited 0 and the restore exited 1.

## Cause

No hash covers that field, and nothing else checked it.

## Fix

`backup.CheckStateFile` compares it with the segment's network ID. `verify` names the file, and the next `backup` replaces it.

## Test

`TestBackupRepairsTheFileThatVerifyNames`.

## Cost

Each run opens the first segment.
