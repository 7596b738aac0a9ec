# `verify` blamed an intact segment for a damaged ledger number in `backup.json`

## Found by

A model acting as an independent tester.

## Symptom

After one flipped bit in `end.ledger`, `verify` named the last segment, and `backup` refused the location.

## Cause

The manifest's ledger numbers were believed, and every failure to fetch a range was attributed to its segment files.

## Fix

A manifest whose end and target give one hash to two ledgers is damaged, so `verify` names it and the next run rewrites it. Ledgers for which it lists no segment are attributed to it too.
A flipped digit in `short_segments` cannot be told from an absent segment, so that message names both files. The next run repairs either.

## Test

`TestBackupRepairsTheFileThatVerifyNames`.

## Cost

None known.
