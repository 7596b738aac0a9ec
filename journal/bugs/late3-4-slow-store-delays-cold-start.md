# A slow store applied a dead leader's commands before it reconnected

## Found by

A model acting as an independent tester.

## Symptom

With one store's `fsync` at 3 s, status stayed 503 for 20 to 37 s after a restart of the only coordinator. It took 9 s at e56eedc, and 0.1 s at 3652da2.

## Cause

Since af8036e the watermark outruns a slow store, whose stream then queues one record for each ledger. The store wrote them all, and a cold start waits for every store.

## Fix

Once a session can send no report, its queued commands are discarded. The queue of a running session is still unbounded.

## Test

`TestQueuedCommandsOfAnEndedSessionAreNotApplied` and `slow_store_delays_cold_start.py`.

## Cost

Until the next leader, that store serves only up to the last record that it wrote.
