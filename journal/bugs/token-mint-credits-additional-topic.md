# A token's mint was booked to an additional topic

## Found by

A model acting as an independent tester, from SEP-41 0.5.2.

## Symptom

The event `[mint, holder, administrator]` with `{amount, to_muxed_id}` credited the administrator. A clawback had the same fault.

## Cause

Any address in the third topic was taken for the holder, as in the first version of SEP-41, which names the administrator first.

## Fix

That form always has a plain `i128`, so an event with a map names the holder first. With a plain `i128` and two addresses, the two forms have the same bytes, and no rule can tell them apart.
Such an event keeps the first form, which the SDK's example token emitted up to protocol 22. The manual says so.

## Test

`TestEveryMethodFindsEveryDeposit` and `field/token_mint_credits_additional_topic.py`.

## Cost

None.
