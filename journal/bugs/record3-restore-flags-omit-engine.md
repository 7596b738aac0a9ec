# The flags that backup prints restored a meta node as replay

## Found by

A model acting as an independent tester.

## Symptom

The restored node had the engine `replay`, and then refused the original node's `--engine meta`.

## Cause

`backup` printed `--engine` only for `none`.

## Fix

It prints the flag for every engine but the default.

## Test

`TestRestoreFlagsNameEveryEngineButTheDefault`. It tests a function that the fix added, and fails for `meta` when that has the former condition.

## Cost

None.
