# Repeated outages of a mirror make status name a healthy worker

## Found by

A model acting as an independent tester.

## Symptom

The only mirror answered 503 for 7 s of every 13 s, with a `transient_timeout` of 5 s. In 5 of 6 runs status said that one worker "fails at files that other workers fetch".

## Cause

By reading: the confirming retry waits out the outage and succeeds, which counts as proof of the first worker's fault.

## Fix

[Rounds of probes](../probe-rounds.md). Before them it was left open. A retry that itself met transient failures should prove nothing, but a lease's result does not report them.

## Test

`TestRetryThatOutlastsAnOutageBlamesNoWorker`.

## Cost

None.
