# The passphrase search's test of Retry-After counted a hedge

## Found by

Repeated runs of the coordinator's tests, with the process stopped for 0.3 to 0.5 s every few seconds.

## Symptom

`TestPassphraseSearchHonorsRetryAfter` counted two requests instead of one, in 5 of 18 completed runs.

## Cause

A reply that takes over 200 ms is hedged at the same mirror before its `Retry-After` is known, as in [the test of a manifest](flaky-port-and-hedge.md).

## Fix

The test sets `MaxConcurrency` to 1, which excludes the hedge and still counts every retry.

## Test

With a reply delayed by 1 s, it failed 3 of 3 runs without that setting and 0 of 5 with it. It still fails if the pool ignores `Retry-After`.

## Cost

None.
