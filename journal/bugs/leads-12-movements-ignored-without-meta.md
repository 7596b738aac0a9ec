# A node without meta ignored requests for movements

## Found by

A model acting as an independent tester.

## Symptom

With `--engine none`, `movements=true` and `account=` gave 200 without `movements`.

## Cause

A transaction without meta was skipped, and neither parameter checked the capability.

## Fix

Both are refused with 400. The status page, which sent them to every node, repeats its request without them.

## Test

`TestMovementsAreRefusedWithoutMeta`.

## Cost

Those requests change from 200 to 400.
