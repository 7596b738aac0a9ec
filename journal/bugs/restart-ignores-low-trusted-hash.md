# A restart ignored a wrong trusted hash below a file's highest 64

## Found by

A model acting as an independent tester.

## Symptom

A synced node that restarted with its file of checkpoints and a wrong `--trusted-hash 200:HASH` stayed `synced`, and `audit` listed that hash.

## Cause

A new leader [compares 64 hashes](review-3-trusted-hash-within-segment.md) with the stores, and took the highest.

## Fix

It first takes those that are not within a run of consecutive checkpoints. The limit remains, since every leader would otherwise read a ledger of each checkpoint; the manual now states it.

## Test

`TestNewLeaderComparesASingleTrustedHashBelowManyCheckpoints`, and `commands/restart_ignores_low_trusted_hash.py`.

## Cost

None.
