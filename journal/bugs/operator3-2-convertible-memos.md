# Memos that a spreadsheet converts had no apostrophe

## Found by

A model acting as an independent tester.

## Symptom

Gnumeric turned `Jan 5` into a date, `5 AM` into a time, `€5` into 5 and `true` into TRUE.

## Cause

The pattern knew only digits, punctuation, a leading `$` and an exponent.

## Fix

A memo with a digit is escaped if it has only the parts of a number, amount, date or time, in any order. So are Boolean and error values.

Escaping every memo was rejected, since a spreadsheet shows the apostrophe. Month names of other languages are therefore still converted in those locales. Excel was not tried.

## Test

`TestIdentifierIsNotConverted` and `convertible_memos_not_escaped.py`.

## Cost

A few more memos start with an apostrophe.
