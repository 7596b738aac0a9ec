# The first backup of an upgraded clone failed

## Found by

A model acting as an independent tester.

## Symptom

Commit 3652da2 had cloned a node whose pending merges are committed above its watermark. After the upgrade, `backup` retried a 503 for 30 s and exited 1.

## Cause

The proof of cloned state files had introduced that 503. `backup` builds its own client, which did not send `Ledgersync-Accept-Unproven-Merges`.

## Fix

It sends the header, since its checks prove the merges. `verify` and the export of a data lake were not affected. The export of an archive from such a node still exits 1, since it would publish the unproven files.

## Test

`TestUnprovenStateFileIsServedOnceItsMergesAreCommitted`, and `backups/backup_of_upgraded_clone_fails.py`.

## Cost

None.
