# The retry of a header walk waited for an idle worker

## Found by

A model acting as an independent tester.

## Symptom

A restored header file got no request while every worker had a chunk.

## Cause

`assignWalks` used only idle workers.

## Fix

The lowest failed header file is retried as a walk of that one file, by the same function as the lowest blocked range.

## Test

`TestRepairEndsABlockWhileEveryWorkerIsBusy/walk=true`.

## Cost

One request every 5 s on a busy worker.
