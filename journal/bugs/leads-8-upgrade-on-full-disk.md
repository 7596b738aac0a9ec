# A store of format 1 did not start on a full disk

## Found by

A model acting as an independent tester.

## Symptom

With 0 free bytes, every start of the new version exited 1 at `identity.json.tmp`.

## Cause

Raising the format version needs a new file.

## Fix

On a full disk the version's one digit is overwritten in place. Deferring the upgrade, as suggested, would need a guard before every write of format 2.

## Test

`TestIdentityIsUpgradedOnAFullDisk`. `restore/upgrade_on_full_copy_on_write_disk.py` shows the remainder with injected errors, as an expected failure.

## Cost

A full copy-on-write file system may refuse that write too, and the store then needs 64 KiB of free space as before.
