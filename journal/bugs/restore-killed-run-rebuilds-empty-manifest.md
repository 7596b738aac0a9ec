# A killed run left an empty manifest in S3

## Found by

The author of [the fix for a directory](manual3-run-without-manifest-lowers-backup.md), by reading.

## Symptom

A backup of 1000 ledgers in S3 had lost `backup.json` and all its copies. The next run was killed, and left a manifest that ended at ledger 0. The restore exited 3.

## Cause

In S3 a run writes the manifest before any other file, to fence other runs. Without an earlier manifest, that one named no ledger.

## Fix

`rebuildManifest` names the longest sequence of adjacent segments from ledger 1 in that first write. A segment is written after its other files, and the run has compared the last readable one with the node.
Deferring the write, as in a locked directory, would let two runs mix their files.

## Test

`TestKilledRunWithoutAnyManifestKeepsTheLedgers` and `backups/killed_run_rebuilds_empty_manifest.py`. Both fail without the fix.

## Cost

At most one more request to the node. Like the lost manifest, the new one names segments that this run has not yet reread.
