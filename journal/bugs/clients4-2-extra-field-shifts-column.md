# `balances --column` read another column of a row with an unquoted delimiter

## Found by

A model acting as an independent tester.

## Symptom

For `Acme, Inc.,G1,G2` below `Name,Deposit account,Payout account`, `--column "Payout account"` gave `G1`, with exit code 0.

## Cause

A row's field count was never compared with the header's.

## Fix

A row with more fields than the header is refused, with both counts, if it shows a shift. Shorter rows whose data fits the header show which columns have accounts. A shift is other text in such a column
before the selected one, or an address outside them that the extra fields could have moved from the selected one.

Refusing every longer row would also refuse trailing delimiters, trailing comments and delimiters in a later column, which are harmless.

## Test

`TestParseAccountsRefusesAmbiguousExtraFields` fails without the fix, and `TestParseAccountsAcceptsUnambiguousExtraFields` guards the harmless rows. `clients/extra_field_shifts_column.py` and its control pass.

## Cost

A correct row that has the form of a shifted one is refused, such as `Bob,none,G2,` among rows without the trailing delimiter.
A shift stays undetected without a header, in a row that is no longer than the header, and in a row that ends with an empty field if no shorter row has an account in the earlier column.
Such a row has the form of a valid one. `clients/undetected_shift_of_column.py` is an expected failure.
