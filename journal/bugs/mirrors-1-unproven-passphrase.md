# One mirror fixed a wrong passphrase in a new node

## Found by

A model acting as an independent tester.

## Symptom

With one trusted hash, a mirror that had the trusted chain but another network's checkpoint 63 gave the node that network's passphrase, if the good mirror was 1 s slower.
`replay` halted as `diverged`. `none` reported `synced`, served the false passphrase and failed lookups. Only new directories helped.

## Cause

The search accepted the unproven ledger 1 of any mirror that had the anchor's file, unless another contradicted it in time. Nothing compared it with the anchored chain later.
Each attempt also created new pools, which forgot `Retry-After`.

## Fix

The vote among mirrors and its timeout are deleted. `passphraseProver` descends from the lowest, then the highest, trusted hash to a ledger whose hash depends on the passphrase:
one with a transaction, whose result holds the transaction's hash, or ledger 1. State files only supply candidates. All requests use one pool.

The first design read only transactions and results files. A mirror needs no results, so the descent continues to ledger 1, 128 files at once. A backup has neither kind of
file, nor a header file for its last ledgers, so the descent also reads a clone source's segments. Signatures were rejected as the proof: a transaction can hold one that is valid for another network.

A node that an earlier version created with a wrong passphrase still needs new directories.

## Test

`TestPassphraseIsProvenByAnAnchoredLedger`, `TestPassphraseSearchHonorsRetryAfter`.

## Cost

The coordinator of a new node fetches one transactions and one results file, or one segment, unless a hash in the first checkpoint is trusted. Without results files it reads every header file once. Not measured.
