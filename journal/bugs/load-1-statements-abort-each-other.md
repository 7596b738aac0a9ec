# Two large downloads aborted each other

## Found by

A model acting as an independent tester.

## Symptom

With `query_memory_mb` 128, two clients that read large statements at 2 MB/s and retried never finished. Commit 3652da2 serves both.

## Cause

[The fix for slow readers](access-4-one-reader-blocks-store.md) preempted any reply that had waited 500 ms for its client in total, which every long download does.

## Fix

The one oversized reply is preempted only while a single write of at most 128 KiB lasts that long.

## Test

`TestOversizedReaderThatKeepsReadingIsNotPreempted` fails without the fix. `statements_abort_each_other.py` passes.

## Cost

A second oversized request is 503 for as long as a faster download lasts.
