# A segment that 3652da2 stitched from alternating lakes could not be repaired

## Found by

A model acting as an independent tester.

## Symptom

Two differing lakes had alternated within a checkpoint. The node was upgraded, ran with the intact segment, and later lost its only copy. The repair halted, although the lakes together had every stitched ledger.

## Cause

The members' receipts came from the earlier release's catalog, and had no fingerprints. Nothing completed them, although a segment's ledger table has each running digest.

## Fix

`segment.Open` computes absent fingerprints. A leader asks the stores for full receipts from the first that lacks them, adopts the fingerprints before it starts to work, and sends the members the completed list.
The list's checksum tells the two forms apart. A store that connects later is used by the next leader.

Dropping such receipts in the migration was rejected by reading. A segment that is already lost would lose its receipt too, and nodes that are already migrated would stay as they are.

## What cannot be fixed

If the segment and every receipt are lost, only a digest remains. A checkpoint from two sources has up to 2^64 candidates, and SHA-256 says nothing about a partial one, so no search is faster than trying each.
The repair still tries those with few changes of source.

## Test

`TestAbsentFingerprintsAreTakenFromTheStoresBeforeASegmentIsLost` and `meta/upgraded_alternating_sources_block_repair.py`.

## Cost

Only a node with such receipts pays, and nothing was measured. Its first start opens every segment from the first of them, and the members receive all receipts again. Each opening of such a segment also reads its ledger table.
