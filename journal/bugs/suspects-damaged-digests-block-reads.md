# A store with damaged digests served few ledgers without a leader

## Found by

A model acting as an independent tester.

## Symptom

After one flipped bit in `digests`, a store answered 503 for all later ledgers while no leader ran, although it and a running peer held them.

## Cause

The store keeps the intact prefix of that file, and only a leader sent the rest.

## Fix

A store that lacks the digest of a reported checkpoint asks the other stores of its node each second. They send only digests of reported checkpoints, and only if theirs continue its last one. A node with one store still needs a leader.

## Test

`TestStoreFetchesMissingDigestsFromAPeer`, and `storage/damaged_digests_block_reads.py`.

## Cost

One more procedure between stores, which is called only while digests are missing.
