# A clone stitched a lake's meta before it knew the digests

## Found by

A model acting as an independent tester.

## Symptom

A clone with `--content-digest` and a lake halted as `other_digest`, and only empty disks ended that. Its source was down for the first 20 s, or the coordinator restarted during an outage of the source.

## Cause

Only the leader's memory has the source's digests. Without them, a lease refused the network's meta but not a lake's, and it refused nothing once each source had given a definite answer, such as 404.
The refusal was a condition of the input, so it also missed meta that the engine fetches after a failed execution.

## Fix

While clone sources are configured and the digest's ledger is not stitched, a ledger up to it leaves a worker only if it was executed, or a digest has proven its meta.
`confirmEngineMeta` enforces that for every batch, also a follower's. `awaitsSourceDigests` depends on the configuration and the digests alone, so every leader decides alike.

| Option | Verdict |
|---|---|
| Replicate the digests with the receipts | Rejected: a leader that never had them needs the refusal anyway, and without the source they permit only a lake with equal meta |
| Lift the refusal once each source has answered definitely, as before | Rejected: an unmounted backup, a proxy's 404 and a source that halted below the digest are all definite, and can all be repaired |
| Refuse until a source has the digest, or the operator removes `--clone-from` | Chosen. This halt ends by itself, whereas stitched meta stays |

Segments that were copied by hand are not a configured source, so no leader can know that an absent store has some. Replay waits 10 s for such a store, and may then use a lake.

## Test

`TestLakeMetaIsNotUploadedWhileTheDigestsArePending`, `TestLeasesAwaitTheDigestsWhateverTheSourceHasAnswered`, `clones/lake_before_source_halts_clone.py` and `clones/failover_forgets_source_digests.py`.

## Cost

A node whose clone sources all lack the digest halts at the first ledger that needs meta, even if its lake would have given that digest. Executed ledgers do not wait.
Below the digest, a lake's ledgers are uploaded once their checkpoint is complete. Not measured.
