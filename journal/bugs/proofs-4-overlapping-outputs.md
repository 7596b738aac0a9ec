# Overlapping commands corrupted one `--output`

## Found by

A model acting as an independent tester.

## Symptom

Of two statements with one output, one exited 0 and the other 1, and the file had parts of both.

## Cause

Both used the same temporary name, so the slower one wrote into the published file.

## Fix

Each command has its own temporary file.

## Test

`TestOutputKeepsItsModeAndIsWholeAfterOverlappingCommands` fails without the fix. `overlapping_outputs_mix.py` and its control pass.

## Cost

A command that is killed by SIGKILL leaves a hidden temporary file, which the next one no longer reuses.
