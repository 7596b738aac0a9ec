# `balances --column` read another column below a header that starts with `#`

## Found by

A model acting as an independent tester.

## Symptom

With the header `#,"Name (last, first)",Deposit account,Payout account`, `--column "Deposit account"` gave the payout accounts, with exit code 0.
A header or a row that starts with `#` and has a line break in a quoted field, such as a wrapped title, was refused.

## Cause

A comment need not pair its quotes, so every line that starts with `#` and has no address lost them. That split a quoted title in two. It also removed the closing quote of a field whose last line starts with `#`.

## Fix

Such a line is split into fields first, and quotes at the start of a field enclose a delimiter. A line within a quoted field is left unchanged. So is a line that ends within one, unless it starts with `#` and a space.

## Test

`TestParseAccountsKeepsTheQuotesOfALineThatStartsWithANumberSign` fails without the fix. `reports/quoted_title_shifts_column.py` and `reports/header_misaligns_column.py` pass, with their controls.

## Cost

A header that starts with `#` and a space, and has a line break in a title, is still refused unless its first title is quoted.
