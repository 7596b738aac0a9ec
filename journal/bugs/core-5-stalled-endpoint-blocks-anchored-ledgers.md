# A stalled endpoint kept the node from anchored ledgers

## Found by

A model acting as an independent tester.

## Symptom

The endpoint stood at ledger 2047, and the trusted hashes and mirrors reached 2815. The watermark stayed at 2047 without an error.

## Cause

The followers owned every range from the tip on, unless the endpoint failed.

## Fix

Chunks also take those ranges while an anchor lies above the tip.

## Test

`TestAnchoredLedgersAboveTheTipAreReplayedAsChunks`.

## Cost

A chunk and a follower may replay the same ledgers.
