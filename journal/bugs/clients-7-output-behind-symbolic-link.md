# A failed command emptied the file behind a symbolic link

## Found by

A model acting as an independent tester.

## Symptom

With `latest.csv -> 2024.csv`, a statement that failed with 409 left `2024.csv` empty.

## Cause

Anything but a regular file was taken for a device, and opened with truncation.

## Fix

Links are resolved first, dangling ones too, and the target is replaced atomically. Resolution stops under `/proc`, so `/dev/stdout` still writes to the descriptor that the shell opened.

## Test

`TestOutputBehindSymbolicLinksIsReplacedOnlyOnSuccess`; `TestOutputToADescriptorKeepsItsFile` guards the exception.

## Cost

The target's directory must be writable.
