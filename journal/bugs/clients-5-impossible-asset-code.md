# An asset with a pasted space had no holders

## Found by

A model acting as an independent tester.

## Symptom

`holders " USD:G..."` wrote only a header, and a statement had zero balances, with exit code 0.

## Cause

`ParseAsset` checked only the length of the code.

## Fix

It refuses every character that the protocol does not allow, and prints it as an escape, so an invisible one shows. Trimming would have missed zero-width spaces and quotes.

## Test

`TestImpossibleAssetCodeIsRefused`.

## Cost

Such requests change from 200 to 400.
