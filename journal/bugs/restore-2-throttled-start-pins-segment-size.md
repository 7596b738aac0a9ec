# A restore halted for good after an outage at its first start

## Found by

A model acting as an independent tester.

## Symptom

S3 answered 503 for 15 s. The node took the default segment size, which was not the backup's, and halted at ledger 0, also after a restart.

## Cause

Only one request at startup asked for the source's segment size. Segments of another size cannot be cloned, and without meta they cannot be replayed. From protocol 20 replay also needs their digests, which were not fetched from such a source.

## Fix

A new node whose only mirrors are backups saves no identity until one has stated its size. After `transient_timeout` with a known passphrase, it exits 2 with no identity saved. The digests are now fetched from a source of any segment size.

## Test

`TestRestoreWaitsForTheSegmentSizeOfItsBackup`, `TestReplayFromBackupPassesProtocol24`.

## Cost

One more leadership if the size is not the default. With a known passphrase, status is unavailable during the wait.
