# A new leader's first follower waited for a state file that a backup does not have

## Found by

The author of [the fix for leases with clone sources](tail-2-restored-follower-waits-for-state-file.md), by reading.

## Symptom

A node restored without a mirror restarted within a segment of the tip, but below the endpoint's oldest ledger. Its follower waited 20 s, although the backup had the ledgers.

## Cause

Such a leader polls its clone sources only once the follower is blocked, so the first lease has none. That follower probed the backup for a state file for all of `publicationGrace` before it failed.

## Fix

A follower skips those probes if every mirror is a backup. It fails at once, and the leader [retries it with the sources](tail-1-restarted-clone-ignores-source.md).

## Test

`TestFollowerDoesNotProbeABackupForAStateFile` and `clones/restarted_restore_waits_for_state_file.py`. Both fail without the fix.

## Cost

None measured. The first lease still fails, but [that is no halt](clone-halt-precedes-answer-of-source.md). The follower still waits for a checkpoint that the network has not closed.
