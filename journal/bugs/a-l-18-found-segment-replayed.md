# Intact found segments were replayed

## Found by

A model acting as an independent tester.

## Symptom

One of two new stores had segment files in its directory. If it reported later than the empty store, the node replayed them from the mirror. `TestClone` failed now and then for this reason.

## Cause

The leader waited for inventories only if it knew the passphrase when the stores connected. Otherwise the first inventory started replay. A store that disconnected was also forgotten at once.

## Fix

Replay waits up to 10 s, as for any clone source, for a store that has not sent its first inventory, and for one that has disconnected with found segments.
The first attempt waited only for connected stores and still failed: a pause of 2 s ends the session.

## Test

`TestReplayWaitsForTheFirstInventoryOfEveryStore`, `TestReplayWaitsForADisconnectedHolderOnlyUntilTheTimeout`.

## Cost

In a new node or a restore, a store that is dead delays replay by up to 10 s.
