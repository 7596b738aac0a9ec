# Open: A transient error in opening the catalog discards it, and it is rebuilt from the stores

## Found by

A model acting as an independent tester.

## Symptom

A transient error in opening the catalog discards it, and it is rebuilt from the stores.

## Cause

Every error but a full disk counts as damage.

## Fix

Open. No fix has been tried.

## Test

`leads/catalog_discarded_on_open_error.py` runs as an expected failure.

## Cost

None.
