# A clone refused a source at watermark 0

## Found by

A model acting as an independent tester.

## Symptom

`sync --clone-from` exited 1 with "not a history archive".

## Cause

The preflight check accepted a source without header files only if its manifest had a ledger.

## Fix

A node with a valid manifest needs no ledger.

## Test

`TestNodeAtWatermarkZeroIsUsable` and `clones/clone_refuses_starting_source.py`.

## Cost

None known.
