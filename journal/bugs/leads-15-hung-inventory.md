# A hung inventory kept a new leader from working

## Found by

A model acting as an independent tester, by reading.

## Symptom

If a connected store never finished its inventory, and some range had no other copy, a new leader scheduled no work.

## Cause

While a range was unavailable, the leader waited for the inventory of every connected store, also of one that it had declared lost.

## Fix

The wait ends with the store's timeout, as for a disconnected store.

## Test

`TestLastCopyOnAStoreWithoutAnInventoryIsReplayedAfterTheTimeout`, and `storage/blocked_inventory_stops_leader.py`.

## Cost

None.
