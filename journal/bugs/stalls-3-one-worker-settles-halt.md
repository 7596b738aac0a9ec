# One worker's missing files halted the sync beside idle workers

## Found by

A model acting as an independent tester.

## Symptom

`status --wait` exited 3 although three other workers could read the file.

## Cause

The retry on a second worker waited for its backoff, and the same worker's failures of later ranges were listed meanwhile.

## Fix

The lowest block is confirmed on another worker at once, and failures that only one worker has seen are not listed until then.

## Test

A test in `scheduler/retry_test.go`, and `one_worker_settles_false_halt.py`.

## Cost

Not measured.
