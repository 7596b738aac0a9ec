# Open: a store whose `fsync` takes 2 s delays the watermark, and is not named

## Found by

A model acting as an independent tester.

## Symptom

With three stores, two replicas, a ledger each second and an `fsync` of 2 s on one store, the lag grew by 0.5 ledgers a second, to 22 after 40 s. `/readyz` was 503, and status had no error.

## Cause

A disk counts as slow only after a call has exceeded the timeout of 2.5 s. Until then its store receives every ledger of its aligned ranges.

## Fix

None was tried. A lower threshold only moves the limit, and a healthy disk can exceed it during a bulk sync, which would put false errors in status and change the placement.
A fix needs to compare a store's latency at the tip with that of the others and with the close interval.

## Test

`storage/fsync_below_timeout_delays_watermark.py`, as an expected failure. It showed the bug in 10 of 10 runs, each within 28 s.

## Cost

None.
