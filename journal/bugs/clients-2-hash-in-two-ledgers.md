# A successful deposit was reported and proven as failed

## Found by

A model acting as an independent tester.

## Symptom

A payment failed with `txBAD_SEQ`, was submitted again and succeeded. `/v1/transactions/{hash}`, `getTransaction` and `proof create` gave the failure on most stores and the
success on others, while the statement credited the amount.

## Cause

A store returned its first hit, and the first store with a hit ended the search. For the inner hash of a fee bump the earliest inclusion won, whatever its result.

## Fix

At most one inclusion of a hash consumes its sequence number, and the result code shows which. That inclusion is final and ends the search. Any other is returned only
after all ledgers up to the confirmed watermark were searched, since a store's reported ledger may lie between two inclusions. The same rule applies within one ledger, and so to proofs.

Without a final inclusion the first is returned. The tester suggested the last, but that answer would change with each further rejection. A proof of one ledger cannot exclude a
later inclusion, so `proof verify` says so for a result that is not final.

## Test

`TestHashSelectsTheInclusionThatConsumedItsSequenceNumber`: plain and fee-bumped inclusions in different segments, on clusters of three and four stores, and on a store whose reported ledger is stale.

## Cost

The lookup of a transaction that never consumed its sequence number needs a quorum and every segment. Speed: not measured.
