# A killed `sim generate` left temporary files, or could not resume

## Found by

A model acting as an independent tester.

## Symptom

The second run left `*.tmp` files, or refused the directory after a kill during the first write of the manifest.

## Cause

Temporary names are random, so no run replaced them, and they counted as foreign files.

## Fix

A temporary manifest does not count as content. A run removes the temporary files once it has locked and accepted the directory.

## Test

`TestGenerateRemovesTheTemporaryFilesOfAKilledRun` and `commands/killed_generator_leaves_temporary_files.py`.

## Cost

One walk of an existing archive.
