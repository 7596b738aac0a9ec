# A command waited for its caller's lock on `--output`

## Found by

A model acting as an independent tester.

## Symptom

Under `flock FILE ledgersync ... --output FILE`, a command never ended if no rename could replace FILE.

## Cause

[The overwrite](answers-14-overwrite-damages-output.md) waited for the same kind of lock, without a timeout.

## Fix

It takes a record lock, which does not conflict with `flock`, and does not wait: it exits 1 and names the cause.

## Test

`TestOverwriteIgnoresTheFlockOfItsCaller` and `TestOverwriteRefusesAFileThatAnotherCommandWrites` fail without the fix. `reports/locked_output_blocks_command.py`.

## Cost

Of two commands that overwrite one file at the same moment, one fails. NFS implements `flock` by record locks, so there a caller's lock causes that refusal too (not run).
