# A bad sector in `backup.json` stopped every backup

## Found by

The model that fixed [bad sectors in the other files](sources2-backup-stops-at-bad-sector.md).

## Symptom

With EIO on `backup.json`, each run exited 1 and wrote no ledger, until the file was deleted.

## Cause

The first read, the check of the output's chain and the conditional write each required the old content.

## Fix

Such a manifest counts as [damaged](operator-6-backup-manifest-unrepairable.md): the digest files and segments must match the node, and the run then replaces it under the directory's lock.
If the replacement cannot be read either, the run writes the new ledgers and exits 1.
Any other error, such as a denied permission or a failing S3 request, still fails the run. It is no sign of damage, and in S3 an unconditional write could replace another run's manifest.

## Test

`TestBadSectorInTheManifestIsRepairedOnlyByItsNode` fails without the fix. `backups/backup_stops_at_bad_sector.py --file=manifest` shows it on real processes.

## Cost

As after a deletion of the file, the manifest names no ledger until the run first publishes.
