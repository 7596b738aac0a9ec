# A conflict between nodes revoked the admission of healthy stores

## Found by

A model acting as an independent tester.

## Symptom

Once another node's store had connected to a leader without a catalog, the healthy stores refused every ledger until the cold start ended, also after that store had stopped.

## Cause

A regression of the [admission](leader-7-foreign-directory-without-leader.md), which made a refusal last. The leader also sent a refusal to both sides of a conflict.

## Fix

A conflict has its own field in the command. It suspends a store only while it lasts.

## Test

`TestStoreServesAgainWhenADisputeEnds`, and `storage/conflict_revokes_healthy_stores.py`.

## Cost

None.
