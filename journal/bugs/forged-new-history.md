# Forged new ledgers were served until someone ran `verify`

## Found by

A model acting as an independent tester, on the real programs.

## Symptom

A client with only `worker-secret` uploaded new ledgers with one changed close time and recomputed page checksums. They were stitched and served for good. A fault of the encoder would have lasted as long, since no writer decodes what it stores.

## Cause

A store verified only the page checksums of new ledgers, at the upload and in the scrub.

## Fix

It is partial. A store proves a short segment before it accepts it, and each stitched segment in the scrub once no sync runs. [A proof of every upload](../store-ingest.md#proving-uploads) adds over half to the time of a sync.

The first version passed its unit tests and still answered wrongly on the real programs, as `verify` had: the stores' caches kept the forged ledger after its repair. A store now reports the removal of a segment
with valid checksums and false hashes, and the leader changes the content generation, which drops the caches and shards. A bad checksum does not do that, since no read has returned that page.

By reading, two equal false replicas would also have restored each other for good, since a copy between stores is not proven at once. So the store that finds one has every store check that range, before it removes its own.

That report was at first one flag on the removal, so it was lost if the store had no leader then, or the leader failed before its commit. A model that checked the round's tests showed this on the real programs.
The store now writes the empty file `refuted` before it moves the segment, reads the record linearizably, and asks in every report for a generation above the one it read. It deletes the file once it sees that commit.
A repeated report changes nothing, and stores that read the same generation share one change. Two simpler designs were rejected by reading. A flag in each inventory has no end.
And the store's own record may lag, so a generation that it sees later may be one under which peers have cached the false ledger.

Still open: caches keep the false ledger until a leader commits. The report is lost if the store cannot write that file, or loses its disk, and also restarts before the commit. And a forged full segment is served until the scrub reaches it, which `limits/k47_forged_new_history_is_stitched.py` shows. The scrub does not rebuild the index run, and no hash of the network covers all of the meta.

## Test

`limits/forged_new_history_outlasts_scrub.py`, `limits/forged_history_is_refuted_without_leader.py`, `TestRefutedSegmentIsReportedUntilTheGenerationChanges`, `TestGenerationBeforeARefutationDoesNotAcknowledgeIt`, `TestRepeatedReportOfARefutedSegmentChangesTheGenerationOnce`, `TestGenerationChangesAfterAStoreRemovesAFalseSegment`, `TestSegmentWithABadChecksumIsNotFalse`, `TestShortUploadMustHaveItsStatedHashes`, `TestForgedSegmentIsQuarantinedAfterTheSync`, `TestSegmentWithAForgedObjectIsQuarantinedAfterTheSync` and `TestProofOfASegmentOutlastsARestart`.

## Cost

Half a core of each store after a sync, a copy or an upgrade, for 20 µs a transaction. A live ledger takes a projected 15 µs longer for each transaction.
A store that restarts between the commit and its deletion of `refuted` causes one more generation.
