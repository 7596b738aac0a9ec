# Forged calls invented a trust line

## Found by

A model acting as an independent tester, with `sources/forged_calls_invent_trust_line.py`.

## Symptom

A lake had two calls create and remove an absent trust line of their footprints. The ledger was `proven_meta`, and the statement had an asset that the account never held.
An absent account or contract had status 200 in place of 404. By omitting a pool that one ledger creates and removes, a lake could do the reverse.

## Cause

The prover allowed a call any change within its footprint, and readers took each removal as evidence that the entry had existed.

## Fix

The prover refuses a call that removes an account or a trust line. Any other entry but a claimable balance has existed only if it did after some ledger.
See [the design](../unproven-values.md#entries-that-exist-only-within-a-ledger).

## Test

`TestAcceptedForgeriesChangeNoReply/absent-keys`, `TestPoolThatExistsOnlyWithinALedgerIsAbsent`, and the script.

## Cost

One more lookup to confirm a removed pool. A pool that has only existed within a ledger is "not found" at earlier ledgers. A false line or account that is already stitched stays.
