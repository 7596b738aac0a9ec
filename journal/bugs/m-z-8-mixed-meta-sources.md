# A segment from two alternating lakes was never repaired

## Found by

A model acting as an independent tester.

## Symptom

Two lakes with one ledger a batch differed in an unproven value of each ledger. After the only copy of a segment was lost, the node stayed `repairing`, although both lakes were unchanged.

## Cause

The pool balanced each batch between the lakes. Only one digest for each checkpoint survives, and the search for it ends after a few changes of source.

## Fix

The source that serves a checkpoint's first batch is preferred for the others, so the load is balanced by checkpoint.

If failovers or hedges still change the source more than once, the rest of the checkpoint is fetched again from each source that stood in, and the result with the fewest changes is kept.

This is partial. The source still alternates if every source is flaky, or if ledgers are fetched one at a time after rejections, and segments that an earlier release mixed stay as they are. Closing that needs a fingerprint of each ledger outside its segment, which is a change of the format and was not built.

## Test

`TestCheckpointComesFromOneSource` and `TestFailoverOfEverySecondBatchLeavesOneChangeOfSource` fail without the fix. `mixed_sources_block_repair.py` and its control pass.

## Cost

A checkpoint of several batches takes one more round trip, and one that was mixed is downloaded up to once more for each source; not measured.
