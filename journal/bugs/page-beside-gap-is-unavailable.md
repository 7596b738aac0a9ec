# A full page beside a gap was 503

## Found by

A model acting as an independent tester.

## Symptom

With one of three stores down and one replica, 10 of 70 pages whose ledgers had a copy were refused.

## Cause

The search asks for a batch of ledgers, and gave only the error if that batch reached the gap.

## Fix

After a failed batch with hits, the search continues one ledger at a time.

## Test

`TestFullPageThatEndsAtAGapIsAnswered` and `queries/horizon_page_beside_gap_is_unavailable.py`.

## Cost

A search that does need the gap fails twice before its 503.
