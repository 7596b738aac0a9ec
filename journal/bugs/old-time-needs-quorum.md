# A query for an old time needed a quorum

## Found by

A model acting as an independent tester.

## Symptom

`at` and `to_time` were 503 at a store without a quorum, while the same query by ledger was answered.

## Cause

A time was always resolved against the linearizable watermark.

## Fix

Without a quorum, the store's own reported ledger serves if it closed after that time.

## Test

`TestOldTimeIsResolvedWithoutAQuorum` and `queries/old_time_needs_quorum.py`.

## Cost

Such a query first waits 3 s for the quorum. Reading the own ledger first would make every query by time depend on the newest segment.
