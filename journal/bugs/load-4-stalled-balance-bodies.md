# Open: Stalled bodies of `POST /v1/balances` delay other large requests

## Found by

A model acting as an independent tester.

## Symptom

Stalled bodies of `POST /v1/balances` delay other large requests.

## Cause

The body is read after admission, where no slow sender is aborted.

## Fix

Open. No fix has been tried.

## Test

`load/stalled_balance_bodies.py` runs as an expected failure.

## Cost

None.
