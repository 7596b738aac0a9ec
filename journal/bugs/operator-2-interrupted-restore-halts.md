# An interrupted restore halted at ledger 0

## Found by

A model acting as an independent tester.

## Symptom

The backup ended within a checkpoint. After a kill just when a store had the last segment, or the loss of the catalog, the restore halted for good on a header file that such a backup never has.

## Cause

The only link from the trusted hash to the earlier checkpoints was the result of the last segment's clone lease. If that was not saved, the stored range was never leased again.

## Fix

A header walk reads the headers of an unfinished checkpoint, or of a file that no mirror has, from the meta of the clone sources. Anchors no longer depend on any lease's result.
Anchoring the start of stored receipts would also have worked here, but not for a restore without a digest, which clones nothing.

## Test

`TestClone/to_a_stored_ledger_without_a_header_file`.

## Cost

One checkpoint of meta is read once more. Not measured.
