# A failed overwrite destroyed the earlier `--output`

## Found by

A model that reviewed the fix of `operator3-4`.

## Symptom

A full disk during the copy into a mount point, or into a file in a read-only directory, left a prefix of the new output in place of the earlier one. A success was not synced.
A file behind `/dev/fd/N` or `/dev/stdout` was emptied before the command had any result.

## Cause

Both paths opened the file with `O_TRUNC`.

## Fix

The output is completed in a temporary file, also for a nonempty file behind a descriptor. The copy locks the file, allocates the additional space and zeroes the first 512 bytes, and restores the size if that fails.
It then writes and syncs the rest, and the first bytes last.

No atomic replacement exists for such a file. Refusing it would bring back `operator3-4`.

## Test

`TestOverwriteOnAFullDiskKeepsTheEarlierOutput`, `TestInterruptedOverwriteNeverResemblesAnOutput` and `TestEarlierOutputBehindADescriptorIsOverwrittenOnlyOnSuccess` fail with a truncating copy. No test covers a power loss. [The lock](late4-1-locked-output.md) has its own tests.
`reports/killed_overwrite_loses_output.py` shows the remainder, as an expected failure.

## Cost

Four syncs, and the additional bytes are written twice. A kill, an I/O error or a full copy-on-write file system during the copy still loses the earlier output; the file then starts or ends with zero bytes. A concurrent reader can see that state.
