# The simulator's test of rotation had data races

## Found by

The gate's step `race`, in which all nine runs of `TestRotationFailsNoQuery` exited 66.

## Cause

The clients and the test's goroutine shared two counters without synchronization, since a replayable process runs one goroutine at a time. That orders nothing for the race detector.
Once those were atomic, it reported a second race: each replacement of the access files wrote the query settings again, while the clients read them. The product had no part in either.

## Fix

The counters are atomic, and the settings are written only before the node starts. A simulated process also copies its credentials before its goroutine starts; the detector had not reported that read.

## Test

18 of 18 runs passed with the race detector, and each seed answered the same number of requests both times. No assertion changed.
