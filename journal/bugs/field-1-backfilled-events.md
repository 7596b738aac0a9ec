# Backfilled events of six assets halted an honest sync

## Found by

A model acting as an independent tester.

## Symptom

A call of protocols 20 to 22 that minted six assets, read from a lake with backfilled events, halted the sync and blamed the lake.

## Cause

Backfilling removes the administrator from an event, and the result hashes the original. The recovery tried every authorizer for every asset, and gave up after 256 MiB of hashing.

## Fix

The administrator is derived: from the `set_admin` events earlier in the ledger, or else the contract's instance in the state, or else the issuer. Only two forms are then left for a mint, and for a burn: the event itself or a transfer with the issuer. The search tries the fewest deviations first, and equal forms for all events of one name before anything else. Guessing among the authorizers remains for readers that have no state, such as the follower's.

Backfilling loses the difference between a burn and a transfer to the issuer, so the search remains bounded: a call that mixes both forms freely in more than about 15 events without authorization entries can exceed it (computed from the limit, not run). Accepting unhashed events from a trusted source was rejected, since stored meta would then fail its own verification.

## Test

`TestBackfilledEventsOfManyAdministratorsAreRecovered` has 40 assets with different and changing administrators. It uses the new interface, so the failure without the fix is that of `backfilled_mints_halt_sync.py`, which now passes with its control.

## Cost

A copy with false events can cost nine bounded searches instead of two.
