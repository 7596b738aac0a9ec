# A fork was stitched below a correct trusted hash

## Found by

A model acting as an independent tester.

## Symptom

With the right hash of ledger 2030, and an endpoint and a mirror on a fork with the tip 2047, the node served the fork up to 1791. It then refused the correct endpoint.

## Cause

The header walk started at the highest anchor of a checkpoint, so it never met a lower one.

## Fix

It starts at the lowest. Everything below then derives from the trusted hash, and the [comparison before stitching](trusted-hash-within-checkpoint-ignored.md) finds the conflict above it.

## Test

`TestWalkStartsAtTheLowestAnchorOfACheckpoint`, and `following/fork_is_stitched_below_trusted_hash.py`.

## Cost

If the lowest hash is mistyped, the sync halts at the header file and lists it as rejected, with a wrong hash as a possible cause. It would otherwise have exited for the conflict.
