# A halt outlasted its repair while every worker had a chunk

## Found by

A model acting as an independent tester.

## Symptom

A restored transactions file got no request until a chunk ended.

## Cause

A retry started only on an idle worker.

## Fix

`startUrgentRetry` gives the retry of the lowest block to any worker. It begins with a request for the file, so it loads no snapshot while the file is bad.

## Test

`TestRepairEndsABlockWhileEveryWorkerIsBusy`.

## Cost

After a repair, one worker replays a segment beside its chunks. Not measured.
