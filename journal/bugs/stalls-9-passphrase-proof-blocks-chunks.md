# Without results files, one missing header file kept a new node from replaying any range

## Found by

A model acting as an independent tester.

## Symptom

The anchored ledgers above the missing file were not committed during the halt.

## Cause

The proof of the passphrase needed a results record or the anchored ledger 1.

## Fix

If neither can be reached, the node accepts the passphrase under which most transactions of the first anchored checkpoint with any are signed by their source's master key.

Signatures [had been rejected](mirrors-1-unproven-passphrase.md) because a transaction can hold one for another network. A network refuses unused signatures, so that one must be the preimage of a hash signer or a signed payload.
The hint excludes both, protocol 7 is left out, and one transaction does not decide for the others. A provisional passphrase was rejected, since the stores keep it in their identity.

## Test

`TestPassphraseIsProvenByAnAnchoredLedger`. Its case of a false genesis without results now expects the right passphrase. Two new cases still expect the halt: one without transactions files, and one with only false candidates.

## Cost

One more transactions file. The node still waits for the header file if most transactions of that checkpoint have only other signers.
