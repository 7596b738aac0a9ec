# A restarted clone halted although its source had the ledgers

## Found by

A model acting as an independent tester.

## Symptom

A clone that closes ledgers from meta, restarted within a segment of the tip and below the endpoint's oldest ledger, halted as `unsupported` for 40 to 100 s.

## Cause

A new leader polls the sources only once the follower is blocked. Their answer did not advance the block's retry, which is due after a minute.

## Fix

`updateCloneSources` retries the blocks when a source is first known to have a ledger after the stitched one, and when the running digests arrive. The halt could still appear until then, and a lease that failed later was not retried: [a later fix](clone-halt-precedes-answer-of-source.md) replaced this one.

## Test

`TestBlockedFollowerIsRetriedOnceACloneSourceHasItsLedgers` and `clones/restarted_clone_ignores_source.py` fail without the fix. No Go test covers the retry on the arrival of the digests.

## Cost

One more attempt at the blocked ranges for each of those events.
