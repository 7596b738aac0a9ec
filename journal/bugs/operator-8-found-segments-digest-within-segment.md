# Found segments were not used with the flags of an earlier backup run

## Found by

A model acting as an independent tester.

## Symptom

With a `--content-digest` at ledger 1100 and a found segment that reached further, the node halted at ledger 0.

## Cause

A receipt has running digests only at checkpoints and at its last ledger.

## Fix

The leader asks the stores for that ledger's running digest, and a store also answers from its found segments. The answer counts only if it yields the configured digest.

The control run then failed. The passphrase had meanwhile come to need an anchored ledger, and only the found segments have the ledgers of an unfinished checkpoint.
That proof now reads them through the stores (`TestClone/from_found_segments_without_a_header_file`).

## Test

`TestClone/from_found_segments_with_an_earlier_digest`, `TestFoundSegmentsContinueTheStitchedDigestsToALedgerWithinACheckpoint`.

## Cost

`RunningDigest` has a new field. Speed was not measured.
