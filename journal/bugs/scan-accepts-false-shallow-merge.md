# `scan` exited 0 for a false pending merge into level 2 or 3

## Found by

The model that wrote the check of pending merges, which listed it as a limit (K13). A script then showed it.

## Symptom

A state file named an output that lacked an entry which a newer level supersedes. stellar-core cannot catch up from it. `scan` exited 0, and counted it as not proven beside the true merges.

## Cause

`scan` executed nothing, and only the header of the next ledger covers those outputs.

## Fix

If the buckets leave such a merge open, `scan` [executes the next ledger](../merge-proofs.md#executing-one-ledger).

## Test

`TestFalseOutputThatNoBucketRefutesIsListed`, `TestTruePendingMergesPassInEveryRange`, and `mirrors/scan_accepts_false_shallow_merge.py`.

## Cost

Before protocol 12, a scan takes about three times as long, fetches the buckets and transactions twice, and keeps a snapshot in the temporary directory. Later protocols are unchanged.
