# `sync` kept a drained store on its query port

## Found by

A model acting as an independent tester.

## Symptom

`/readyz` failed at random, and `--stores 2` was refused after a drain of `store-0`.

## Cause

It started the stores by index on one listener, whatever the membership.

## Fix

`sync` selects the members first, so a lower `--stores` omits the drained one. A store that status does not list is restarted on a private port, and returns to the shared one after `store drain --cancel`. Stopping it was rejected: a restarted coordinator waits for each store of its run.

## Test

`TestSyncTakesADrainedStoreOffItsQueryPort`, `TestMembersAreSelectedFirst`, and `drains/sync_keeps_drained_store.py`.

## Cost

`layout.json` has the optional field `store_indexes`. Connections to the drained store are closed once.
