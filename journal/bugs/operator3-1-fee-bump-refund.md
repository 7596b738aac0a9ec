# `fee_charged` of a protocol 20 fee bump ignored the refund

## Found by

A model acting as an independent tester.

## Symptom

For a fee bump of a contract call, the API and the status page had 1000200 stroops. The account paid 800200, as its statement said.

## Cause

The field was the result's `feeCharged`. stellar-core subtracts a fee bump's refund from that only from protocol 21 (`FeeBumpMutableTransactionResult::finalizeFeeRefund`), so the fixture is realistic.

## Fix

For a fee bump with meta, the field is the meta's fee less its refund. Without meta, as in a proof or with `--engine none`, it remains the result's value:
neither the envelope nor the outer or inner result states the refund.

## Test

`TestFeeOfAFeeBumpIsNetOfItsRefund` and `queries/fee_bump_fee_ignores_refund.py` fail without the fix.

## Cost

For these transactions `fee_charged` differs from the result's XDR. Stored bytes are unchanged.
