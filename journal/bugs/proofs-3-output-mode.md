# `--output` made a private file readable

## Found by

A model acting as an independent tester.

## Symptom

After the fix that replaces the target of a symbolic link atomically, a target of mode 0600 became 0644. A regular file had always lost its mode.

## Cause

The temporary file had a fixed mode.

## Fix

It takes the existing file's mode, through the library renameio.

## Test

`TestOutputKeepsItsModeAndIsWholeAfterOverlappingCommands` fails without the fix. `output_loses_file_mode.py` and its control pass.

## Cost

One dependency.
