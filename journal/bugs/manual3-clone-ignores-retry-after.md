# Open: clones and restores ignore `Retry-After`

## Found by

A model acting as an independent tester.

## Symptom

After 429 with `Retry-After: 120`, S3 got 340 requests for four segments in 50 s, and a source node 22 in 15 s. The same node as `--mirror` got 2.

## Cause

Only the clients of mirrors and of the network call `ParseRetryAfter`; `nodeclient`, `objectstore` and the clone planner do not.

## Fix

None was attempted. A longer delay in one request's retry loop would not hold back other requests and workers. The delay must reach the planner, and must not count towards the timeouts that halt a clone.

## Test

`restore/clone_source_retry_after_ignored.py [--s3]`, an expected failure.

## Cost

None.
