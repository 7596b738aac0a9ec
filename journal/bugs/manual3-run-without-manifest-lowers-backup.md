# A run without a readable `backup.json` lowered the backup

## Found by

A model acting as an independent tester.

## Symptom

After EIO for `backup.json`, a killed run left a manifest that ended at ledger 0. If its node had a multiple of the segment size, the restore exited 3.
A node at ledger 900 lowered a backup of 1000 ledgers to 900, also after a deletion of the file.

## Cause

[The repair of a bad sector](backup-manifest-bad-sector.md) replaced a possibly intact manifest with an empty one before any transfer.
The check of the segments compared their first ledger with the watermark, and accepted any segment within one of the node's ranges.

## Fix

The last ledger of the segments is a lower bound for the node's watermark and for each publication. In a directory, no manifest is written before that publication.
A node is also refused if the segments span several of its ranges and none has its size.

In S3 with `backup.json` and all its copies lost, the run must still start with a manifest, since that write fences other runs. It was empty until [a later fix](restore-killed-run-rebuilds-empty-manifest.md).

## Test

`TestRunWithUnreadableManifestNeverLowersTheBackup`, `backups/transient_error_empties_manifest.py [--segment-size]` and `backups/lagging_node_lowers_backup.py [--delete]`.

## Cost

A directory with a lost manifest stays without one until a run has reached its last segment. A backup that has lost its manifest and has only short segments in several ranges is refused.
