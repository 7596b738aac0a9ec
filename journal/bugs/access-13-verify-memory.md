# `verify` took a store to 15 times its query memory

## Found by

A model acting as an independent tester.

## Symptom

On 32 cores with `query_memory_mb` 128, `verify` took a store to 2,201 MiB.

## Cause

Each request checked one segment for each core, at about 60 MiB each, in no budget.

## Fix

All requests share one slot for each 64 MiB of `query_memory_mb`. The estimate is fixed, since a segment does not state its uncompressed size.

## Test

`TestSegmentChecksOfAllRequestsShareTheMemoryBudget`.

## Cost

With less than 64 MiB of `query_memory_mb` for each core, `verify` leaves cores idle. Not measured.
