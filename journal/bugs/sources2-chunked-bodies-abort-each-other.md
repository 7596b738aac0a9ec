# Small request bodies without a length aborted each other

## Found by

A model acting as an independent tester.

## Symptom

Of 16 clients that each sent 12 kB to `/v1/balances` in chunks, some got 503 from an idle store. No release had this bug.

## Cause

A body without `Content-Length` reserved memory for the largest permitted one, so a few filled the budget, which then aborted the slow senders.

## Fix

Its grant starts at the size for 32 KiB, and grows 16-fold as the body arrives. Doubling was tried first, but admitted 200 stalled bodies where an existing test allows 64.

## Test

`TestSmallBodiesWithoutALengthDoNotAbortEachOther` and `limits/balance_uploads_abort_each_other.py`.

## Cost

Such a body is copied at each step. Not measured. Without [disk space](load-5-slow-clients-aborted.md), slow senders are still aborted once the budget is full: at about 32 bodies without a length above 32 KiB, or 16 MiB of bodies with one.
