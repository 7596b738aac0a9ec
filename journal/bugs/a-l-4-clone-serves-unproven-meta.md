# A clone without a content digest served shifted balances

## Found by

A model acting as an independent tester.

## Symptom

The source had taken altered meta from a trusted lake. Its clone had a good mirror, was `synced` without errors, and served 687275.3195451 XLM for 686275.3195451.
A repair had the same gap: a clone uploaded any meta for stitched ledgers, and the leader compared it only afterwards.

## Cause

Cloning was a second way to stitch, with a weaker proof. Meta above `--content-digest` was compared with the results, but never with the state.

## Fix

The planner requests only ledgers up to the configured digest or the stitched ledger, and each request carries that content digest. The partial check is deleted.

The rest is replayed. A backup has no transactions files, so leases now list the clone sources, and `worker/clone_input.go` takes headers, transactions and meta from their
stored meta. The engine executes the ledgers or proves that meta, and a rejection is blamed on the source.

The first version let replay take any provable meta from a source. A segment that the digest had just refused could then return through replay, with values that the engine
cannot prove. Up to the digest's ledger or the stitched one, replay now uses a source's meta only if it matches the digests.

Not built: an engine inside a clone lease, which would load a snapshot for each segment.

## Test

`TestClone/with_forged_meta_and_no_digest`, `TestCloneOfTrustedMetaNeedsItsContentDigest` (also the repair), `TestOnlyLedgersWithAProvenDigestAreRequested`, `TestRepairHasTheStitchedDigests`.

## Cost

A clone without a digest is a replay. From a backup alone it is sequential, since a backup has no start snapshots. Not measured. `Lease` and `CloneRequest` have new fields; the disk format is unchanged.
