# `holders` failed on a slow store if most trust lines had been removed

## Found by

A model acting as an independent tester.

## Symptom

With 999 of 1,000 trust lines removed and 1 s for each read, every page was 503, even at `limit=1`.

## Cause

A page searched until it was full, and never ended by time.

## Fix

No batch starts after half of the timeout. A later batch that reaches the timeout is dropped, and the page ends with the cursor before it. Only the first batch, of `limit`
candidates, must finish, so the command's smaller limits now help. Up to 32 it has no request timeout.

A first attempt started every page with 32 candidates. It passed, but the script's control then took 155 s, since large batches share their reads.

## Test

`TestPagesOfHoldersAdvanceOnASlowStore` and `reports/holders_with_closed_lines_times_out.py`.

## Cost

None known.
