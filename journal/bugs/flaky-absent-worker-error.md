# Two tests expected no error from a node without workers

## Found by

Repeated runs of the coordinator's tests, with the process stopped for 0.3 to 0.5 s every few seconds.

## Symptom

`TestFailedCopyIsShownAndTriedAgain` found the error "no worker is connected", in 2 of 18 completed runs.

## Cause

The test starts no worker, and their absence becomes an error after 5 s. `TestEndedDerivedErrorIsListedAsResolved` had the same assumption.

## Fix

Both ignore that one error, and still fail on any other.

## Test

With a delay of 6 s after the node's start, both failed before the change and pass after it. Each still fails if the leader keeps the error under test.

## Cost

None.
