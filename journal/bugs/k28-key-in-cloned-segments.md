# Segments that an earlier release had cloned passed their source's key on

## Found by

A model that listed the documented limits.

## Symptom

A release up to 3b8b471 recorded the whole path of a `--clone-from` URL in each segment, and 3652da2 the elements that did not look like keys. Status hid them, but `/v1/clone/segments`, backups and new replicas had the bytes. A clone stored none, since it writes its own provenance.

## Cause

The path was hidden only when the provenance was parsed, and those three copy the file.

## Fix

`Reader.CopyRedacted` is the one way in which a stored file is sent. If the provenance has an unhidden path, it writes a new end of the file. `backup` applies it too, since the node may run an earlier release, and replaces such a segment when it rereads a backup.

That alone left the key in the stores' own files. The background conversion of format 1, which opens every segment after a start, now rewrites these too.

## Test

`TestConversionRemovesTheKeyOfACloneSource`, `TestStoreServesASegmentWithoutTheKeyOfItsSource`, `TestBackupNeitherCopiesNorKeepsTheKeyOfACloneSource`, and `clones/cloned_segments_pass_on_key.py`.

## Cost

A store rewrites and checks each such segment once. The first `backup` after the upgrade writes those segments again, unless it has `--no-check`. Its superseded short segments keep the key until their range is complete. Speed was not measured.
