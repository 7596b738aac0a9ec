# The page listed only one of two assets with a code

## Found by

A model acting as an independent tester.

## Symptom

For an account that had held USD of two issuers and closed one trust line, the asset `USD` gave 37 of 74 rows, without a note.

## Cause

The code was completed from the balances of one ledger.

## Fix

It is completed from the opening balances of the range's statement, which list every asset held within it. With several issuers the page names them.

## Test

`TestPageKeepsAssetsOfOneCodeApart`.

## Cost

One more request for a code without an issuer.
