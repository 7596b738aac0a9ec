# The JavaScript SDK skipped a record when its stream was cut

## Found by

A model acting as an independent tester.

## Symptom

Of 1,500 payments, one was missing for each kill of the store.

## Cause

The SDK adopts an ID before it has the data, and resumes after it.

## Fix

That SDK gets [an ID before and after the data](../stream-cuts.md).

## Test

`TestJavaScriptSDKGetsEachRecordOnceWhereverAStreamIsCut`, its counterpart for the Go SDK, and `field/stream_skips_payment_after_store_kill.py`.

## Cost

About 20 bytes for each record of that SDK.
