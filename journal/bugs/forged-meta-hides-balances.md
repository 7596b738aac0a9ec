# Forged meta hid a contract's balance, offers and claimable balances

## Found by

A model acting as an independent tester, with `sources/forged_meta_hides_balances.py`.

## Symptom

A lake created an entry with a false value that the next operation corrected, or removed and recreated it. The node stitched that as `proven_meta`.
Lists and the supply then lacked the entry for good, with status 200.

## Cause

The index took the members of lists from each CREATED and REMOVED change. Only the values before and after a ledger are proven.

## Fix

Lists follow from each key's net change in a ledger, and the reader selects an entry by any value that it is given. The prover also refuses a creation or removal
that no envelope names. See [the design](../unproven-values.md). The rebuild of the index cures meta that is already stitched.

## Test

`TestListsFollowTheNetChangeOfAnEntry`, `TestAcceptedForgeriesChangeNoReply`, and the script.

## Cost

About 0.1 µs a transaction to build the index (measured, by a profile).
