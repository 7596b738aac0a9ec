# The page searched for another memo, and gave up on a statement early

## Found by

A model acting as an independent tester, by reading.

## Symptom

The memo `order (id)` listed the rows of the memo `order`. The node may search 20 s for a page of a statement, but the page waited 15 s.

## Cause

`parseMemo` removed every label, also after a value that the page never prints with it. All requests had one timeout.

## Fix

A label is removed only after a value of its form. `42 (id)` stays ambiguous, so the result then says so and links to the exact search. A request for a statement has 45 s.

## Test

`TestMemoLosesOnlyALabelThatThePageWouldPrint`. No test waits for a slow statement.

## Cost

None.
