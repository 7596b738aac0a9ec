# A backup run deletes segments that a later run has published

## Found by

A model acting as an independent tester.

## Symptom

Two nodes were backed up to one S3 prefix. Both runs exited 0, and the manifest listed deleted segments.

## Cause

After its last conditional write, a run deleted every segment of its first listing that its own manifest did not name. Another node has other
boundaries of short segments, and its run wrote those keys again before the deletions arrived.

## Fix

A run deletes only keys that no run can need again: the short segments of a complete range whose full segment is present. A reader prefers that
full segment even if its manifest lists the short ones, so every manifest that was ever written stays valid.

Rejected: reading the manifest again before each deletion leaves the request in flight, and a generation in the key changes the layout.

The last range may now hold overlapping short segments. As files in a new store's directory, the longest one could hide the chain that reaches
the end, so `OpenDirectory` selects by reach.

## Test

`TestOverlappingRunsKeepEverySuccessfulBackup` delays each write and deletion of one run until another has ended, with and without a kill
afterwards. `TestShortSegmentsAreDeletedWhenTheirRangeIsFull`.

The tester's script delays the first deletion, which is now that of a copy of the manifest. A copy of the script that delays a segment's passes too.

## Cost

Replaced short segments stay until their range is complete.
