# A hanging S3 backup delays each start of a coordinator by 20 s

## Found by

A model acting as an independent tester.

## Symptom

A restored, synced node with a healthy mirror had no status for 20.3 to 20.6 s after a restart, against 0.4 s, if the server of its backup accepted connections and never replied.

## Cause

A coordinator asks its clone sources for their segment size before it listens, with a timeout of 3 s. `S3.getClients` ignored the caller's context during the setup of the clients, which has a timeout of 20 s.

## Fix

One was tried and undone. Each caller waited for the shared setup only until its own context ended, and status returned after 3.2 to 3.7 s.
But a tester showed that with a setup of 5 s or more, as without credentials beside a silent metadata service, a new node never started and `mirror add` refused an intact mirror. That is worse.

Now only the check before the start returns at its timeout of 3 s, and the setup goes on. That check had no use for a later answer, since its context had ended.

## Test

`clones/hanging_backup_delays_restart.py`. `commands/slow_s3_setup_blocks_first_start.py` and `commands/slow_s3_setup_fails_mirror_add.py` show the failures of the undone fix.

## Cost

None.
