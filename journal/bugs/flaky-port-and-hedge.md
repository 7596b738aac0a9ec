# Two tests failed once on a fresh clone

## Found by

One run of `go test ./...`.

## Symptom

In `TestMirrorSpansTheShardsOfAnArchive`, a mirror exited 1 before it printed its URL. `TestRetryAfterOfTheManifestIsHonored` counted two requests instead of one; alone it then passed 400 runs.

## Cause

The first test closed a port of 127.0.0.1 and bound it again, and any connection can take such a port. That is inferred, since the log names no cause.

For the second, a stray request from another test was the first guess, and wrong. A second reader saw that a reply which takes over 200 ms is hedged at the same source, before its `Retry-After` is known.

## Fix

The first takes its addresses from `listFreeAddresses`. The second sets `MaxConcurrency` to 1, which excludes the hedge and still counts every retry.

## Test

With a reply delayed by 300 ms, the second test fails without that setting and passes with it. It still fails if the source ignores the 429. The first failure was not reproduced.

## Cost

None.
