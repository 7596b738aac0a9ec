# A small lake object made a worker allocate quadratic memory

## Found by

A model acting as an independent tester.

## Symptom

Meta that set the state size window to 16,000 samples took a worker with a budget of 256 MiB to 1.5 GB.

## Cause

From protocol 23 the prover tries N successors of a window of N samples, before any hash has proven N.

## Fix

A window above 1,024 samples is invalid meta, which bounds the successors at 8 MiB. Generating them one at a time would have left the quadratic time, and refusing settings outside upgrades would have left the ledgers that have one.

## Test

`TestOversizedSizeWindowIsRejectedBeforeItsSuccessorsAreTried`.

## Cost

A private network with a larger window halts at its first sample from protocol 23. The public network has 30 samples.
