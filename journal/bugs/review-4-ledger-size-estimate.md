# One small ledger lowered the memory estimate of all requests

## Found by

A model, by reading.

## Symptom

After a read of ledger 1, 900 clients that asked for dense ledgers took the queried store to 1,275 MiB and the holder to 1,024 MiB, with `query_memory_mb` 256. After a read of a dense ledger, the figures were 784 and 533 MiB; the first may include the [ballast](access-7-peer-read-memory.md).

## Cause

The estimate was the largest ledger read so far. The holder's estimate for a peer's read ignored the size of a ledger.

## Fix

The estimate is at least what the store's densest full segment suggests, up to the 4 MiB that are assumed before the first read. A peer's read counts one such ledger.

## Test

`TestSmallLedgerDoesNotLowerTheEstimateForDenseSegments`, and `limits/burst_after_small_ledger.py`, which measured 524 and 528 MiB.

## Cost

A store whose segments are mostly buckets admits fewer requests at once. Not measured.
