# The manual's steps to add a store stopped the coordinator

## Found by

A model acting as an independent tester.

## Symptom

After the upgrade step "Set `store_names`", a file also had `stores = 3`. A fourth name, as the manual said, made the coordinator exit 2.

## Cause

The coordinator refuses a count that contradicts the names, and the documents did not say so.

## Fix

The changelog says to replace `stores`, and the manual to change both if both are set. The refusal is right and stays.

## Test

None in the repository, since only documents changed. The tester's control, a file without `stores`, adds the store.

## Cost

None.
