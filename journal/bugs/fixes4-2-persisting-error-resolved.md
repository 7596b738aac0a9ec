# An error that persisted was listed as resolved

## Found by

A model acting as an independent tester.

## Symptom

While an endpoint was unhealthy with its latency in the message, `resolved_errors` gained about one entry a second. After 106 s they had evicted the error that did end.

## Cause

The leader identifies an error whose text changes by its time. An unhealthy endpoint, the problems of a worker and a failing copy had the time of their last occurrence.

## Fix

All three keep the time of their first occurrence, and so does "worker fails at files that other workers fetch".

## Test

`TestUnhealthyEndpointWithAChangingMessageIsNotResolved`, `TestFailingCopyWithAChangingMessageIsNotResolved`,
`TestPersistingProblemKeepsTheTimeOfItsFirstOccurrence`, `TestWorkerThatKeepsFailingIsOneProblem` and `following/present_error_floods_resolved_errors.py`.

## Cost

The `time` of these errors no longer tells when they last occurred.
