# A deletion was accepted as an eviction

## Found by

A model acting as an independent tester.

## Symptom

At protocols 20 to 22, a lake moved the removal of a persistent entry into `evictedKeys`. The ledger was `proven_meta`, and `getLedgerEntries` served the deleted entry as restorable.

## Cause

Both give the live list the same record, and before protocol 23 there is no hot archive whose hash would differ.

## Fix

Evicted keys must be pairs of an entry and its TTL, which was already required to have expired, and a persistent entry needs protocol 23. The reverse forgery, a temporary entry that is removed instead of evicted, changes no answer about the entry.

## Test

`TestDeletionIsNotAcceptedAsAnEviction` fails without the check. `TestEvictionsOfThePublicNetworkAreAccepted` guards against a false rejection. `deleted_entry_served_as_archived.py` and its control pass.

## Cost

One SHA-256 for each evicted entry; not measured.
