# `backup` to the root of a volume exits 1

## Found by

A model acting as an independent tester.

## Symptom

After the complete backup was published, an unreadable `lost+found` gave exit 1 and no restore flags.

## Cause

The removal of temporary files walked the whole location, and its error was the run's.

## Fix

It skips unreadable directories. A failed removal of unused files is a note, since no reader uses them.

## Test

`TestBackupSucceedsIfOnlyTheDeletionsFail`, and `TestBackupIgnoresAnUnreadableDirectory`, which shows the bug only for a user other than root.

## Cost

None known.
