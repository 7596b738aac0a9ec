# A new leader repaired reported ledgers without their digests

## Found by

A model acting as an independent tester, by reading. The test below reproduced it.

## Symptom

If a reported segment was lost and the catalog lacked its receipt, a repair with other unproven meta was stitched. The coordinator then exited 2 at every start, or the meta changed. The catalog never has the receipts of short segments.

## Cause

The recorded watermark was compared only if a path ended exactly at it, and receipts were saved before that comparison.

## Fix

Every path must pass the recorded watermark with its digest. With their inventory the stores send the checkpoint digests that the leader lacks. These go into the leases and check each repair.
They do not overrule marked segments, since a `digests` file can be another node's. A receipt that nothing has proven yet is neither saved nor marked.

## Test

`TestNewLeaderKeepsTheContentOfLostShortSegments`, `TestRebuiltCatalogChecksARepairWithTheStoresDigests` and `TestNewLeaderPrefersTheMarkedContentOfARange`.

## Cost

After the loss of the catalog each store sends 34 bytes a checkpoint. Time was not measured.
