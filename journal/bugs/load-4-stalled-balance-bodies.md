# Stalled bodies of `POST /v1/balances` delayed other large requests

## Found by

A model acting as an independent tester.

## Symptom

Beside 24 stalled senders, requests for archive files, balances and the audit report took almost 10 s.

## Cause

The body was read after admission, where no slow sender is aborted.

## Fix

It is read before admission, by the code and within the budget that the bodies of `/rpc` have.

## Test

`TestStalledBalanceBodiesHoldNoQueryMemory` and `limits/stalled_balance_bodies.py`.

## Cost

None known; not measured.
