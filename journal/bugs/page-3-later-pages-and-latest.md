# The page refused later pages after the time in To, and accepted From `latest` with an earlier To

## Found by

A model acting as an independent tester.

## Symptom

A shared URL of page 2 failed once the watermark had passed To. From `latest` to ledger 500 saved a statement of ledger 500.

## Cause

The page sent `to_time` beside a cursor, which has its own end. It took To's ledger for `latest`.

## Fix

A cursor replaces both forms of To, and a note names its end. `latest` is resolved apart from To.

## Test

`TestPageListsEveryMovementAndRefusesAReversedRange`, `queries/page_cursor_refused_after_end_time.py` and `queries/page_reversed_range_from_latest.py`.

## Cost

None known.
