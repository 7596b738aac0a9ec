# The retry of a blocked range returned to the worker that had failed

## Found by

A model acting as an independent tester.

## Symptom

One worker with a bad proxy or a cut link halted the sync for good, beside idle workers. Status blamed the mirror.

## Cause

A chunk went to the worker whose last lease had ended nearest, and a walk to the first idle worker by name.

## Fix

The scheduler records when each worker last failed or stalled at a range or header file, and every choice of a worker, followers included, takes the oldest failure first.
The retry that the watermark waits for also goes to a busy worker, since a worker that fails everything is always the idle one. It starts at once after a first failure, and
the block is not listed during its first 6 s.

That alone left a sync with one trusted hash four times slower in the scheduler's harness (104 s against 26 s), because the failing worker took every new walk. A worker whose failure
another refutes now gets no lease for 1 to 30 s, and status names it from the second time.

## Test

`TestRetryGoesToAWorkerThatHasNotFailed`, `TestFailureOfOneWorkerIsNoBlock`, `TestWorkerThatFetchesNothingDoesNotStallTheSync`.

## Cost

A halt is reported after one more attempt, at most 6 s later.
