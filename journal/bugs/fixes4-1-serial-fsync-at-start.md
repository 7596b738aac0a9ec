# A restarted store synced its recent segments one at a time

## Found by

A model acting as an independent tester.

## Symptom

With 250 segments and an `fsync` delayed by 100 ms, a store served its first ledger after 25.8 s. Commit 3652da2 took 0.4 s.

## Cause

`Open` syncs every file that changed in the last 10 minutes, since it may have been [copied back](operator3-copied-segments-unsynced.md). That includes the files that the store wrote.

## Fix

The same files are synced with up to 128 concurrent calls, or a sixteenth of the descriptor limit. `Open` still waits for all of them.

## Test

`TestSegmentsAreSyncedConcurrentlyAtOpen` and `storage/restart_syncs_every_recent_segment.py`.

## Cost

The start still grows with the number of changed files. After `chown -R` of 187,500 segments it is projected to take 150 s with an `fsync` of 100 ms.
