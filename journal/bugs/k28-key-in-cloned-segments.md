# Segments that an earlier release had cloned passed their source's key on

## Found by

A model that listed the documented limits.

## Symptom

A release up to 3b8b471 recorded the whole path of a `--clone-from` URL in each segment, and 3652da2 the elements that did not look like keys. Status hid them, but `/v1/clone/segments`, backups and new replicas had the bytes. A clone stored none, since it writes its own provenance.

## Cause

The path was hidden only when the provenance was parsed, and those three copy the file.

## Fix

`Reader.CopyRedacted` is the one way in which a stored file is sent. If the provenance has an unhidden path, it writes a new end of the file. `backup` applies it too, since the node may run an earlier release, and replaces such a segment when it rereads a backup.

Rewriting the files in the background, as for format 1, would have to open every segment, and would leave a time in which the key is served. The stores' own files therefore keep the key.

## Test

`TestStoreServesASegmentWithoutTheKeyOfItsSource`, `TestBackupNeitherCopiesNorKeepsTheKeyOfACloneSource`, and `restore/cloned_segments_pass_on_key.py`.

## Cost

The first `backup` after the upgrade writes those segments again, unless it has `--no-check`. Superseded short segments keep the key until their range is complete. Speed was not measured.
