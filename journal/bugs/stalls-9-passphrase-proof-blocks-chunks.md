# Without results files, one missing header file kept a new node from replaying any range

## Found by

A model acting as an independent tester.

## Symptom

The anchored ledgers above the missing file were not committed during the halt.

## Cause

The proof of the passphrase needed a results record or the anchored ledger 1.

## Fix

If neither can be reached, the node reads the transactions of one anchored checkpoint in each attempt. Among those with a signature that names the payer's master key, most must be valid under the passphrase.

Signatures [had been rejected](mirrors-1-unproven-passphrase.md) because a transaction can hold one for another network. A network refuses unused signatures, so that one must be the preimage of a hash signer or a signed payload.
The hint excludes both, protocol 7 is left out, and one transaction does not decide for the others. A provisional passphrase was rejected, since the stores keep it in their identity.

## Comparison with stellar-core

A second model read the signature checker and the validation of transactions and fee bumps at stellar-core's commit 3c9814a3f, which has the rules of protocols up to 30. At the tags v0.2, v0.5.1, v0.6, v0.6.1,
v0.6.2, v10.0.0, v13.0.0 and v19.14.0 it confirmed that the validation of a set validates each transaction, and that the check for unused signatures exists. No stellar-core was run.

| Subject | Rule | Consequence |
|---|---|---|
| Signed hash | Covers the network ID in every release. A version 0 envelope is hashed as version 1 | As assumed |
| Extra signatures | An unused one makes the transaction, and so the set, invalid | As assumed |
| Protocol 7 | Checks no signature. The version of the last closed ledger decides | As assumed; the ledger that upgrades from 7 is left out too |
| Failed transactions | Were valid when their set was accepted, also if they fail authorization when applied | They count |
| Pre-authorized signers | Use no signature | They cannot cover a foreign one |
| Hash signers | Use any bytes whose hash is the key, with the hint of that hash | Excluded by the hint |
| Signed payloads | The hint is the key's XOR the payload's | Excluded by the hint, and a hash that ends in four zero bytes does not count |
| Fee bumps | Have their own hash, signatures and check for unused ones | The outer signature of the fee source counts |

The rules were recalled correctly. Three things were wrong in their use:

- Transactions with only other signers counted against the right passphrase. They now do not count.
- Only the first checkpoint with transactions was ever read, although it might be of protocol 7, have only other signers, or lack its file. Each attempt now reads the next.
- Go's `crypto/ed25519` accepts a key of small order, with a signature that is valid under every passphrase. The proof now rejects such keys, as replay does. It was not established that any network has accepted such a signature.

A failed proof by signatures is never final. The node waits for the header file if no payer in any reachable checkpoint has signed with its master key. A wrong passphrase
needs validators that broke these rules for most counted transactions of a checkpoint.

## Test

`TestSignaturesProveOnlyTheRightPassphrase` and `TestSignatureProofContinuesBelowAMissingTransactionsFile` fail without those three changes.

`TestPassphraseIsProvenByAnAnchoredLedger`. Its case of a false genesis without results now expects the right passphrase. Two new cases still expect the halt: one without transactions files, and one with only false candidates.

## Cost

One more header file and transactions file for each attempt, until a candidate is proven.
