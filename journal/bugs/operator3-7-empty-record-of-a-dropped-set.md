# Not a bug: an empty transactions record of a CAP-83 ledger is rejected

## Found by

A model acting as an independent tester.

## Symptom

With a generated archive that has an empty set for a ledger whose set was dropped, `--engine none` halts and `scan` exits 1.

## Cause

stellar-core cannot publish that file. `CheckpointBuilder::appendTransactionSet` writes a record only for a ledger with results, and a dropped set has none (commit 3c9814a3f).
Its catchup would tolerate a record with exactly the canonical empty set, which it substitutes for an absent one.

## Fix

None. The record does not have the header's set hash, so the file is a bad copy, and another mirror's is used.

## Test

The tester's script showed the halt again. It is not kept, since it expects the record to be accepted.

## Cost

None.
