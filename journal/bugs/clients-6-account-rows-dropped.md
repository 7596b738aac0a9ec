# `balances --accounts` dropped rows without a message

## Found by

A model acting as an independent tester.

## Symptom

Customers whose row was `#N/A,Bob`, or had an empty account directly below the header, were absent from the output, with exit code 0.

## Cause

Every row that starts with `#` was a comment, and every row with only a first field before the first account was a title.

## Fix

A spreadsheet's error value is never a comment or a header. In a row of several fields a comment needs a space after its `#`, since `#1001,` is a customer number without an account. Titles count only
above the header, and a header must name the column of the accounts; otherwise the first row of a file without a header would still be dropped.

## Test

New cases in `TestParseAccountsRefusesWhatItWouldDrop` and `TestParseAccountsReadsEveryAccount`.

## Cost

A comment such as `#a,b` is refused, with its line.
