# Followers skipped ledgers after 30 s of refused pages

## Found by

A model acting as an independent tester.

## Symptom

After `getLedgers` alone had failed for 45 s, the watermark waited for the next checkpoint of the mirrors.

## Cause

If the probe of the newest ledger was refused too, the client reported a window of that one ledger, and the poller skipped to it after 30 s.

## Fix

The poller skips after a failure only to a window that the endpoint has stated.

## Test

`TestPollerSkipsNothingWhileEveryPageIsRefused`.

## Cost

None known.
