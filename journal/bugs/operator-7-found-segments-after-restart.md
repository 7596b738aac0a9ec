# A restore from found segments halted after a restart

## Found by

A model acting as an independent tester.

## Symptom

After one restart of the coordinator, the node halted and claimed that `--content-digest` does not prove the intact files.

## Cause

Each leader computed the digest from all found segments from ledger 1, but a store deletes those whose ledgers are stitched.

## Fix

The computation starts from the stitched digests. Saving the proven list in the catalog was rejected, since the catalog can be lost.

## Test

`TestClone/from_found_segments_with_an_earlier_digest`, `TestFoundSegmentsContinueTheStitchedDigestsToALedgerWithinACheckpoint`.

## Cost

Not measured.
