# Two tests failed once on a fresh clone

## Found by

One run of `go test ./...`.

## Symptom

In `TestMirrorSpansTheShardsOfAnArchive`, a mirror exited 1 before it printed its URL. `TestRetryAfterOfTheManifestIsHonored` counted two requests instead of one; alone it then passed 400 runs.

## Cause

Both are inferred, since the logs name neither. The first test closed a port of 127.0.0.1 and bound it again, and any connection can take such a port. The second counted every request to its port, which a closed server of another test may have had.

## Fix

The first takes its addresses from `listFreeAddresses`. The second counts only the requests below its own URL, so a second request of its own client still fails it.

## Test

Neither failure was reproduced.

## Cost

None.
