# A new node synced a chain that contradicted a trusted hash

## Found by

A model acting as an independent tester.

## Symptom

`--trusted-hash 230:HASH` of another chain was ignored beside `--network`, or beside a file with the hash of ledger 255. The node was `synced`, and `audit` listed that hash. Only the next leader refused the stores.

## Cause

A lease has one anchor for each checkpoint, a follower has none, and a receipt has only the hash of its last ledger. A leader read ledgers within segments only once, for those that were stitched at its start.

## Fix

Before a segment is stitched, a store reads each of its ledgers that has a trusted hash and is no checkpoint. A segment that differs is replayed again, since it may be a stray file.
If the replacement has the same hash, the sources of trust contradict each other, which has the same effect as at a checkpoint.

A comparison after stitching was simpler, but would have reported the wrong ledger first. One in the workers would have needed separate code for chunks, followers and clones, and missed found files.

## Test

`TestNewSegmentIsComparedWithATrustedHashWithinIt`, and `clients/trusted_hash_within_checkpoint_ignored.py`.

## Cost

One request to a store for each such hash that does not end a segment. Not measured.
