# `balances --column` read another column of a row with an unquoted delimiter

## Found by

A model acting as an independent tester.

## Symptom

For `Acme, Inc.,G1,G2` below `Name,Deposit account,Payout account`, `--column "Payout account"` gave `G1`, with exit code 0.

The first fix missed two shifts: `"1","G1","G2"` below `"deposit","payout"`, as R's `write.table` writes row names, and `--column NUMBER` below a header that starts with `# of orders`.
It also refused a trailing delimiter if a later title was `# of orders`.

## Cause

A row's field count was never compared with the header's. The first fix exempted the first two columns, and took a title that starts with `# ` for a comment.

## Fix

A row with more fields than the header is refused, with both counts, if it shows a shift. Shorter rows whose data fits the header show which columns have accounts. A shift is other text in such a column
before the selected one, or an address outside them that the extra fields could have moved from the selected one.

A title that starts with `# ` counts like any other. The first two columns are checked if `--column` is a title and every row is longer than the header, since only row names can misalign them.

Refusing every longer row would also refuse trailing delimiters, trailing comments and delimiters in a later column, which are harmless.

## Test

`TestParseAccountsRefusesAmbiguousExtraFields` and `TestParseAccountsRefusesRowNamesWithoutATitle` fail without the fix. `TestParseAccountsAcceptsUnambiguousExtraFields` and `TestParseAccountsAcceptsExtraFieldsAfterTheFirstTwoColumns` guard the harmless rows.
`reports/extra_field_shifts_column.py`, `reports/header_misaligns_column.py` and their controls pass.

## Cost

A correct row that has the form of a shifted one is refused, such as `Bob,none,G2,` or `Bob,none,G2,# note` among shorter rows.
So is a file with an unquoted delimiter in the last column of every row, if accounts follow the selected column directly, and a file with such adjacent columns whose rows are below a comment that has enough delimiters to be one.
A shift stays undetected without a header, in a row that is no longer than the header, and in a row that ends with an empty field or a comment if no shorter row has an account in the earlier column.
Such a row has the form of a valid one. [Its script is deleted](../bug-scripts.md#deleted).
