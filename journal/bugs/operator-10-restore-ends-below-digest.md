# A restore exited 0 below its content digest

## Found by

A model acting as an independent tester.

## Symptom

With trusted hashes up to ledger 1023 and `--content-digest` at 1509, as in the manual's example, `sync` exited 0 at 1023. A wrong digest above the target was never checked.

## Cause

The target was only the highest trusted hash, and the digest was compared only once its ledger was stitched.

## Fix

The target includes the digest's ledger. Without a network, a digest above every trusted hash is a configuration error. The example is corrected.
The digest covers the header hashes and could anchor its own ledger, but that would make it a source of trust without the operator saying so.

## Test

`TestClone/with_a_digest_above_the_target`.

## Cost

The earlier example now exits 1 where it used to stop short.
