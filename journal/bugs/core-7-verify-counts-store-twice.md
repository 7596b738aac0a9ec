# Open: `verify` counts a store twice if it runs at a dead store's address

## Found by

A model acting as an independent tester.

## Symptom

`verify` counts a store twice if it runs at a dead store's address.

## Cause

A request to a peer is addressed, and does not state which store is expected.

## Fix

Open. No fix has been tried.

## Test

`core/verify_counts_one_store_twice.py` runs as an expected failure.

## Cost

None.
