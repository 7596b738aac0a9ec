# `--output` failed for a file name of 240 bytes

## Found by

A model acting as an independent tester.

## Symptom

The commands exited 1 with "file name too long" for names that commit 3652da2 wrote.

## Cause

The temporary file's name was the output's name with up to 20 more bytes.

## Fix

The temporary file's name does not depend on the output's.

## Test

`TestOutputMayHaveTheLongestFileName` fails without the fix. `reports/long_output_name.py`.

## Cost

The temporary file of a killed command, `.ledgersync-output-N`, no longer names its output.
