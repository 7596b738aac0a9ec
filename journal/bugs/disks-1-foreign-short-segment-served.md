# A short segment in another chain's directory kept its mark

## Found by

A model acting as an independent tester.

## Symptom

A store restarted on a fork's directory whose last segment was short. Every store served those ledgers, also once the node was `synced`.

## Cause

The leader compared only full segments with the stitched receipts, and the store had marked the short one in the other node.

## Fix

The node ID refuses such a directory as a whole. A directory of an earlier release has no ID, so the leader also compares each marked short segment: its start, and its digests at checkpoints. One that differs, or that follows a marked foreign segment of the same store, moves to `foreign/`.

## Test

`TestMarkedShortSegmentOfAnotherChainIsForeign`.

## Cost

Not measured.
