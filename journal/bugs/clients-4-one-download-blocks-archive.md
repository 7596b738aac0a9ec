# One download made all of /archive/ unavailable

## Found by

A model acting as an independent tester.

## Symptom

With `query_memory_mb` 128, every archive file was 503 while any other request was in progress.

## Cause

An archive file costs just over half of that budget, and so needed an empty one.

## Fix

See [access 4](access-4-one-reader-blocks-store.md).

## Test

`TestOversizedAndSmallRequestsDoNotExcludeEachOther`.

## Cost

Not measured.
