# `/v1/clone/segments` answered 404 for a lost segment

## Found by

A model acting as an independent tester.

## Symptom

While a stitched range had no copy, the route said `not_found`, and `backup` ended with "file does not exist".

## Cause

404 also means that the ledgers are in other segments than the requested one, and the two cases were not distinguished.

## Fix

Before a 404, the store reads the first ledger. If that fails, the reply is 503.

## Test

`TestClone/from_a_store_with_only_segments`.

## Cost

One ledger is read for each 404. A clone waits 10 s for such a range before it replays it.
