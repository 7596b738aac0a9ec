# `Retry-After` of one endpoint stopped following

## Found by

A model acting as an independent tester.

## Symptom

One of two endpoints answered 429 with `Retry-After: 120`. The watermark stood still, and status had no error.

## Cause

The endpoint's call slept and repeated up to eight times before the client's failover was reached.

## Fix

A call fails at once if another endpoint that is not known to fail accepts requests sooner. Otherwise it waits at most 10 s in all, and then returns an error that status lists. No request is sent before the stated time.
The short wait stays, because an operation of several requests would never finish under a strict limit if it started again each time.

## Test

`TestLongRetryAfterDoesNotBlockACall`.

## Cost

None known.
