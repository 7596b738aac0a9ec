# A store whose `fsync` took 2 s delayed the watermark, and was not named

## Found by

A model acting as an independent tester.

## Symptom

With three stores, two replicas, a ledger each second and an `fsync` of 2 s on one store, the lag grew by 0.5 ledgers a second, to 22 after 40 s. `/readyz` was 503, and status had no error.

## Cause

A disk counts as slow only after a call has exceeded the timeout of 2.5 s. Until then its store receives every ledger of its aligned ranges.

## Fix

A disk is also slow once three successive syncs have each taken over half of the timeout, with no faster one between them.
A lower timeout alone would name a healthy disk in a bulk sync, whose large syncs are slow and whose small ones are not. Concurrent syncs count once, since they share one stall.

## Test

`TestWatchdogReportsADiskWhoseEverySyncNearsTheTimeout`, and `storage/fsync_below_timeout_delays_watermark.py`, unchanged.

## Cost

A limit remains. A disk whose syncs take 1.2 s is not named, and delays a network that closes a ledger each second, but not one that takes five.
