# Another chain's trusted hash within a segment was accepted

## Found by

A model acting as an independent tester, by reading. The test below reproduced it.

## Symptom

A coordinator that restarted with a wrong `--trusted-hash` for a stitched ledger stayed `synced`. `sync` had its own check.

## Cause

Anchors were compared only with each other and with the ends of segments.

## Fix

A new leader has a store read the hashes of the highest 64 trusted ledgers that are stitched, and exits 2 on a difference. It waits up to 1 s for the answers before it reports.

## Test

`TestTrustedHashOfAnotherChainWithinASegmentIsRefused`.

## Cost

Up to 64 concurrent reads of one ledger at each change of leader. Not measured.
