# `balances --accounts` skipped rows without an account

## Found by

A model acting as an independent tester.

## Symptom

A row such as `#Error`, or `pending,Bob` directly below the header `account,`, was skipped with exit code 0.

## Cause

An unknown spelling of an error value counted as a comment, and that header as a title.

## Fix

A comment needs `# `, and the list of error values is gone. A title above a header cannot be told by its form from a header above a bad row, so the second row must then have a usual title for
accounts, or the one of `--column`. A first row with an unusual title stays a header, and the command says so on standard error.

## Test

`TestParseAccountsRefusesWhatItWouldDrop`, `TestParseAccountsReportsAnUnknownHeader` and `reports/accounts_rows_still_dropped.py`.

## Cost

`#text` is no longer a comment.
