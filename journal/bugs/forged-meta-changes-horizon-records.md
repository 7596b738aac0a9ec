# Forged meta added payments to an account, and falsified `sponsor`

## Found by

A model acting as an independent tester, with `sources/forged_meta_changes_horizon_records.py`.

## Symptom

An update without effect of a bystander's trust line put a contract's transfer into that account's payments. A claimable balance that was created with another
sponsor, and corrected by the next operation, gave its operation a false `sponsor`.

## Cause

Horizon's records took the participants of a call from its changes, and the sponsor from the created value. Neither was proven.

## Fix

Participants come from the hashed read-write footprint. The prover derives each sponsor from the envelope, and refuses a change outside the footprint.
See [the design](../unproven-values.md). A false sponsor that is already stitched stays.

## Test

`TestAcceptedForgeriesChangeNoReply`, `TestEarlyAdditionOfASignerIsRefused`, and the script.

## Cost

Proving takes about 2% more CPU time (measured). Unlike Horizon, the node lists a call for the owner of a writable key whose entry does not exist.
