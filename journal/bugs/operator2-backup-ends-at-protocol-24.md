# Open: Replay from a backup that ends in the checkpoint of the upgrade to protocol 24 halts

## Found by

A model acting as an independent tester.

## Symptom

The backup ends at ledger 429, and the upgrade is at 420. With a `--content-digest` below its end and no mirror, the restore halts at 419, and names the header file of that checkpoint after `publish_grace`.

## Cause

Replay takes the [repaired entries](restore-1-halt-at-protocol-24.md) from the state at the end of the checkpoint, which that backup does not have.

## Fix

Open. No fix has been tried. The flags of the last `backup` run restore it, since nothing is then replayed.

## Test

`restore/backup_ends_at_protocol_24.py` runs as an expected failure.

## Cost

None.
