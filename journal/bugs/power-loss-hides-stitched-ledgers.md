# After a power loss of all stores, they refused their stitched ledgers

## Found by

A model acting as an independent tester.

## Symptom

While the cold start waited for a member, a store answered 503 for all 24 of its intact segments.

## Cause

Neither the marks nor the digests were synced. Each restores the other, and peers restore both, but one power loss takes them all.

## Fix

The digests are synced before the store saves the ledger that it has reported. The next start proves its marks from them.

## Test

`TestStitchedLedgersAreServedAfterAPowerLossWithoutAQuorum` and `storage/power_loss_hides_stitched_ledgers.py`.

## Cost

At most four syncs a second on each store, in the background, and only when a checkpoint was added.
