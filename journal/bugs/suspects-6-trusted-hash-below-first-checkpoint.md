# `--engine none` stalled silently with a trusted hash below ledger 63

## Found by

A model acting as an independent tester.

## Symptom

The node stayed `syncing` at watermark 0, without an error or a halt.

## Cause

That engine syncs whole checkpoints, so the target was rounded down to 0, which is never `synced`.

## Fix

Without a network, the coordinator refuses such trusted hashes, as it does a content digest above them, and names the ledger that is needed.
The script expected exit code 2. `sync` exits 1 whenever its coordinator refuses a configuration, so that step now requires code 1 and the message.

## Test

`TestTrustedHashBelowTheFirstCheckpointIsRefusedWithoutAnEngine` and `commands/trusted_hash_below_first_checkpoint.py`.

## Cost

Not measured.
