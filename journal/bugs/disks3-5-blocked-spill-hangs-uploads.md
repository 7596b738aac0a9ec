# Small chunked requests hung on a blocked disk

## Found by

A model acting as an independent tester.

## Symptom

With writes blocked, five of ten concurrent chunked `POST /v1/balances` of 12 kB had no reply within 20 s. This was a regression of [spilled bodies](load-5-slow-clients-aborted.md).

## Cause

A body of unknown length reserves its largest size, so the sixth went to a temporary file, whose write had no timeout.

## Fix

The write has [a timeout](disks3-1-blocked-spill-stops-queries.md). The last, partial buffer is not written, so a body of up to 32 KiB needs no disk.

## Test

`TestTemporaryFileFailsOnABlockedDisk` and `limits/blocked_spill_hangs_uploads.py` fail without the fix.

## Cost

None beyond that of the timeout.
