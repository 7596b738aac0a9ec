# A stopping worker can lose its last report

## Found by

A CI run on an overloaded machine.

## Symptom

`TestBusyWorkerStaysUntilItIsStopped` failed once at a load of 165 on 32 cores: the report that hands the leases back never arrived.

## Cause

The worker closed the stream 100 ms after it sent the report, and ended the session 500 ms after the signal. A busy machine can need longer for either. This is from reading; the failure did not recur.

## Fix

The coordinator ends the session when it has applied the report, and the worker waits for that. Both delays are deleted. The silence timeouts of the two sides already bound the wait.

## Test

`TestCoordinatorEndsTheSessionOfALeavingWorker` fails without the fix.

## Cost

A worker whose coordinator is paused exits after the silence timeout of the session instead of 500 ms.
