# `verify` did not read the index shards

## Found by

A model acting as an independent tester.

## Symptom

With a shard's files all zeros, `verify` exited 0.

## Cause

`checkDerivedFiles` read only the index and the bucket cache.

## Fix

It also scrubs the shard.

## Test

`TestShardsAnswerForAllStoresAndAreNeverNeeded`, and `storage/verify_skips_index_shard.py`.
The simulator's final `verify` then found the shards that its own faults had damaged, and failed those runs. It now expects that damage in such runs, and no other.

## Cost

`verify` reads each shard once.
