# A new node synced a chain that contradicted a trusted hash

## Found by

A model acting as an independent tester.

## Symptom

`--trusted-hash 230:HASH` of another chain was ignored beside `--network`, or beside a file with the hash of ledger 255. The node was `synced`, and `audit` listed that hash. Only the next leader refused the stores.

## Cause

A lease has one anchor for each checkpoint, a follower has none, and a receipt has only the hash of its last ledger. A leader read ledgers within segments only once, for those that were stitched at its start.

## Fix

Before a segment is stitched, a store reads each of its ledgers that has a trusted hash, 64 at a time. Of consecutive checkpoints it reads only the last. A segment that differs is replayed again, since it may be a stray file.
If the replacement has the same hash, the sources of trust contradict each other, which has the same effect as at a checkpoint.

A second tester showed what the first version missed. It skipped all checkpoints, which a follower may pass unchecked. It took the first conflict to arrive, so with many wrong hashes
the same one rarely recurred. And its reads had no bound: a hash for every ledger raised a store's memory from about 110 to 460 MiB.

A comparison after stitching was simpler, but would have reported the wrong ledger first. One in the workers would have needed separate code for chunks, followers and clones, and missed found files.

## Test

`TestNewSegmentIsComparedWithATrustedHashWithinIt` and `TestTrustedHashesOfASegmentAreReadInBoundedBatches`.
The scripts are `commands/trusted_hash_within_checkpoint_ignored.py`, `following/follower_ignores_checkpoint_hash.py` and `commands/wrong_hashes_repeat_replay.py`.

## Cost

One request to a store for each such hash that does not end a segment. Not measured.
