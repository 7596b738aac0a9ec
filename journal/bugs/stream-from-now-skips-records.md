# A stream from `cursor=now` skipped records when it reconnected

## Found by

A model acting as an independent tester.

## Symptom

If the connection ended before the first record, the next one started at a later "now".

## Cause

The client had no event ID until the first record.

## Fix

The event `open` has the resolved cursor as its ID, and no `byebye` precedes the first record. The SDKs also [send "now" again by themselves](../stream-cuts.md#cursornow-cannot-be-made-safe-for-the-sdks), which no server can repair.

## Test

`TestResumedStreamFromNowEndsWithoutByebyeBeforeItsFirstRecord`, `TestStreamFromNowHasTheLedgerThatArrivesWhileItOpens`, the test of the JavaScript SDK, and `clients/known_stream_from_now_skips_payments.py`.

## Cost

One more quorum read for `cursor=now`.
