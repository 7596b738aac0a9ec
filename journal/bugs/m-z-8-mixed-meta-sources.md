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

That was partial: the source still alternates if every source is flaky, or if ledgers are fetched one at a time after rejections.

So a segment with meta from a source now has a fingerprint for each ledger, one byte of its running digest. The fingerprints travel in the receipt to the catalog, and from there in the
lease of a repair. Those of the short segments at the watermark are saved with the catalog's metadata. They exclude all but about one in 256 wrong candidates at each ledger, so the search
needs no limit on changes of source. The content digest still decides, and the earlier search follows if they lead nowhere. They are an optional field of the provenance, so the format version is unchanged.
A clone computes them from the ledger table.

The repair also stopped reading a source at its first missing or invalid batch. It now reads the other batches.

Two cases stay open, and the preference for one source stays for them:

- An earlier release stitched the segment. Once it is lost, only a SHA-256 digest tells up to 2^64 combinations apart, so no repair exists. Fingerprints are not added to existing receipts.
- The catalog is lost together with every copy of the segment. The stores' `digests` file has entries of a fixed size, so a copy of the fingerprints there needs a new file and new messages. That was not attempted.

## Test

`TestCheckpointComesFromOneSource`, `TestFailoverOfEverySecondBatchLeavesOneChangeOfSource`, `TestStitchedMetaIsSelectedFromSourcesThatDifferInEveryLedger` and `TestCopyOfALakeWithMissingBatchesHasTheOthers`
fail without their fixes. `TestLeaseGetsTheFingerprintsOfStitchedLedgers` and `TestCopyWithMetaFromASourceHasFingerprints` cover the transport.
`alternating_sources_block_repair.py` shows the bug on e56eedc and now passes, also with `--keep-gaps` and `--short-segment`. `mixed_sources_block_repair.py` passes.
`alternating_sources_without_catalog.py` is an expected failure.

## Cost

A checkpoint of several batches takes one more round trip, and one that was mixed is downloaded up to once more for each source; not measured.
One byte for each ledger from a meta source, in the catalog, the inventories and the memory of the leader and the stores. A watermark's write grows by at most one byte for each ledger of a segment.
