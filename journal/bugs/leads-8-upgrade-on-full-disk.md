# A store of format 1 did not start on a full disk

## Found by

A model acting as an independent tester.

## Symptom

With 0 free bytes, every start of the new version exited 1 at `identity.json.tmp`.

## Cause

Raising the format version needs a new file.

## Fix

On a full disk the store starts and serves, and raises the version before it first renames a segment into `segments/`. Every upload, copy, adoption and conversion passes that one place.

The first fix overwrote the version's digit in place, which a full copy-on-write file system may refuse too. It is removed.

## Test

`TestFullDiskDefersTheUpgradeOfTheIdentity`, and `identity/upgrade_on_full_copy_on_write_disk.py`, which injects the errors.

## Cost

One mutex for each added segment. Not measured.
