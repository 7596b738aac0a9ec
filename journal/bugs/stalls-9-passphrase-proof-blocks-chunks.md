# Open: Without `--network-passphrase` and results files, one missing header file keeps a new node from replaying any range

## Found by

A model acting as an independent tester.

## Symptom

Without `--network-passphrase` and results files, one missing header file keeps a new node from replaying any range.

## Cause

The proof of the passphrase walks every header below the lowest trusted hash. It came with the fix of mirrors 1, which stays because a wrong passphrase was permanent.

## Fix

Open. No fix has been tried.

## Test

`mirrors/passphrase_proof_blocks_other_chunks.py` runs as an expected failure.

## Cost

None.
