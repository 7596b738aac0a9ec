# Clones and restores ignored `Retry-After`

## Found by

A model acting as an independent tester.

## Symptom

After 429 with `Retry-After: 120`, S3 got 340 requests for four segments in 50 s, and a source node 22 in 15 s. The same node as `--mirror` got 2.

## Cause

Only the clients of mirrors and of the network called `ParseRetryAfter`; `nodeclient`, `objectstore` and the clone planner did not.

## Fix

Each source that `clonesource.Open` returns has an `httpclient.RetryGate`, which all its requests pass, those of the S3 SDK's retry loop included. A request waits up to 2 s there, and otherwise fails
as transient without being sent. The planner is unchanged: another source is asked at once, and replay after 10 s. As with a mirror, the delay is per process and counts towards `transient_timeout`.
The mirrors' parser and limit are shared; their backoff is part of the pool's selection, and is not.

A node states `Retry-After: 1` in its own 503 for meta and archive files. That reply may concern one lost segment, so it closes no gate, and its request can be repeated within that second.

## Test

`TestSourceSendsNoRequestBeforeRetryAfter` fails without the fix, and `TestUnavailableFileOfANodeDelaysNoOtherRequest` without the exception. `TestSourceWaitsForAShortRetryAfter` covers the wait.
`clones/clone_source_retry_after_ignored.py [--s3]` now counts 4 requests in 25 s.

Single runs of 2047 ledgers with `Retry-After: 600`: 0.4 and 0.7 s beside a second source, and 10.7 and 10.8 s by replay. A restore from S3 alone took 15.6 s after one `Retry-After: 15`.

## Cost

A single refusal now delays a clone with one source for the stated time. If that exceeds `transient_timeout`, a restore without a mirror halts until then (by reading).
