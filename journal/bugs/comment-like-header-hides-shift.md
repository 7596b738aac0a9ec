# Open: `balances --column` misses a shifted row below a header that looks like a comment

## Found by

A model acting as an independent tester.

## Symptom

With an unquoted delimiter in a row, the previous column was read, with exit code 0. The header started with `# of orders`, and had a title before it or a comment after it. Untitled row names beside `NA` in the selected column of every row did the same.

## Cause

Such a header is skipped as a comment, so the [check of field counts](clients4-2-extra-field-shifts-column.md) has none. In the other case no later address shows the shift.

## Fix

None for these forms. Each of the two earlier changes of that check refused some valid files, and such a header has the form of a comment.

## Test

`reports/comment_like_header_hides_shift.py` is an expected failure.

## Cost

None.
