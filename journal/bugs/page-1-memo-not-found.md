# The page said "No match" for a deposit

## Found by

A model acting as an independent tester.

## Symptom

A deposit with the memo `4242 ` was shown as `4242`, and no search found it. Nor did a memo that was copied in its hex form.

## Cause

The form trimmed every field, HTML collapsed the spaces, and the label `(hex)` was removed without decoding.

## Fix

The Memo field is taken exactly; without a match, the page offers the search without outer white space. Text with outer or repeated spaces is shown in quotes, and text with other white space
or invisible characters in hex. `parseMemo` reads every printed form back to its bytes. Text always has its label, so a memo that itself ends in `(hex)` can be copied too.

## Test

`TestPageDistinguishesAndFindsSimilarMemos` copies each of 13 memos from the history and from the statement, and requires exactly its payment.

## Cost

None known; not measured.
