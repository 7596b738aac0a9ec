# Replay from a backup that ends in the checkpoint of the upgrade to protocol 24 halts

## Found by

A model acting as an independent tester.

## Symptom

The backup ends at ledger 429, and the upgrade is at 420. With a `--content-digest` below its end and no mirror, the restore halts at 419, and names the header file of that checkpoint after `publish_grace`.

## Cause

Replay takes the [repaired entries](restore-1-halt-at-protocol-24.md) from the state at the end of the checkpoint, which that backup does not have.

## Fix

A repaired value is the entry's last write before its eviction, which the backup's own meta has. If the end of the checkpoint is unavailable, the engine reads the meta of the clone sources backward,
and collects each last write that is newer than the archived value, until the hash of the upgrade's ledger matches. On the public network it reads only the ledgers of `public_repairs.txt`.

Storing the repairs in the backup was rejected: it changes the format, and restores no existing backup.

## Test

`TestUpgradeTo24IsProvenFromEarlierMeta` and `TestReplayFromBackupThatEndsInTheCheckpointOfProtocol24` fail without the fix. `backups/backup_ends_at_protocol_24.py` passes. No test has the public upgrade itself.

## Cost

At most 478 reads of one ledger on the public network. Elsewhere, false meta of the upgrade's ledger can cause a scan back to protocol 20 in each attempt. Not measured.
