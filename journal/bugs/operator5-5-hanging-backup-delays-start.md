# A hanging S3 backup delayed each start of a coordinator by 20 s

## Found by

A model acting as an independent tester.

## Symptom

A restored, synced node with a healthy mirror had no status for 20.3 to 20.6 s after a restart, against 0.4 s, if the server of its backup accepted connections and never replied.

## Cause

A coordinator asks its clone sources for their segment size before it listens, with a timeout of 3 s. `S3.getClients` ignored the caller's context during the setup of the clients, which has a timeout of 20 s.

## Fix

The setup runs in its own goroutine, and all callers share its result. Each waits only until its own context ends. That applies to every use of S3.

## Test

`TestCancellationEndsTheWaitForTheSetupButNotTheSetup` and `restore/hanging_backup_delays_restart.py` fail without the fix.

## Cost

Such a source still delays the start by the 3 s: status returned after 3.2 to 3.7 s. A caller whose timeout ends during the setup reports that timeout, not the setup's later error.
