# Open: `balances --accounts` skips a row such as `#Error`, or one without an account directly below the header `account,`

## Found by

A model acting as an independent tester.

## Symptom

`balances --accounts` skips a row such as `#Error`, or one without an account directly below the header `account,`.

## Cause

An unknown spelling of an error value counts as a comment, and that header as a title.

## Fix

Open. No fix has been tried.

## Test

`proofs/accounts_rows_still_dropped.py` runs as an expected failure.

## Cost

None.
