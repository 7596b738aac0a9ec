# The fix of backfilled events halted at many transfers from an issuer

## Found by

A model acting as an independent tester.

## Symptom

A call with one mint and 19 transfers from the issuer halted an honest sync. Commit 3652da2 syncs it.

## Cause

[That fix](field-1-backfilled-events.md) searched outward from "every event is a mint", where the earlier search had started from "every event is a transfer". 19 deviations exceed the limit.

## Fix

The first guess follows the authorization entries, which list each transfer by an account, the issuer included. A second search starts from "every event is a transfer", for allowances and for contracts, which need no entry.

## Test

`TestBackfilledMintsAreToldFromTransfersOfTheIssuer` fails in both cases without the fix. `backfilled_payout_halts_sync.py` and its control pass.

## Cost

See that entry.
