# An interrupted repair served forged meta

## Found by

A model acting as an independent tester.

## Symptom

The only copy of a segment was lost, and the lake had a false fee in one ledger and an unusable later ledger in the same checkpoint. The node served the false fee, also after it was synced again.

## Cause

The engine skips the checks against the results for a stitched ledger, because the stitched digest decides. The worker compared that digest only if one batch held all the stitched ledgers of the checkpoint, and uploaded every other batch unchecked. A follower behind the watermark, which closes one ledger at a time, did the same. Without a meta source, a mismatch was ignored too.

## Fix

The replayer withholds stitched ledgers until it reaches the digest that covers them, however they are divided into batches (`confirmStitchedMeta`). That replaces the rule that gave such ledgers to the engine in one call. A mismatch always ends the lease. A failed request for a stitched ledger no longer makes the session stop asking the stores.

Discarding a short batch was the first idea. It would have left a gap in the segments of a follower.

## Test

`TestStitchedLedgersAreUploadedOnlyWithTheirDigest` and `TestInterruptedRepairUploadsNoUncomparedMeta` fail without the fix. `interrupted_repair_serves_forged_meta.py` and its control pass.

## Cost

A repair that halts within a checkpoint stores none of that checkpoint.
