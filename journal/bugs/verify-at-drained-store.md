# `verify` at a drained store reported damage

## Found by

A model acting as an independent tester, with `record/verify_at_drained_store_reports_damage.py`.

## Symptom

`verify` and `audit` reported "1 of 2 copies are present" for an intact node, at a drained store that still ran after another had been added.

## Cause

That store no longer learned the members, so it did not ask the new one.

## Fix

None was aimed at it. Since the fixes of the quorum read, that store gets no watermark confirmed, so the command exits 1 and says that the store is not a member. The commit was not searched for.

## Test

The script, which passed 5 of 5 runs, and fails on c11488c6.

## Cost

The command repeats the 503 for about 35 s before it exits.
