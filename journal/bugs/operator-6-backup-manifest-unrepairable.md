# A damaged `backup.json` cannot be repaired

## Found by

A model acting as an independent tester.

## Symptom

After the documented deletion of the file, `backup` asked for a new location.

## Cause

Only the manifest showed whose segments they were.

## Fix

Without a valid manifest, the digest files and the segments' receipts are compared with the node's digests. Matching segments are kept, and others are refused.
`verify` now names `backup.json` for a wrong passphrase, engine, digest or target, and the file of a damaged segment.

## Test

`TestBackupRepairsTheFileThatVerifyNames`, `TestBackupLeavesForeignOutputUnmodified`.

## Cost

Each run fetches all running digests, 32 bytes for each checkpoint. Not measured.
