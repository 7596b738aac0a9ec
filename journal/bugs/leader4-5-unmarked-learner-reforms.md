# A learner without its marker file re-formed the catalog

## Found by

A model acting as an independent tester.

## Symptom

A coordinator was killed during its join, and the only voter then lost its disk. The coordinator exited three times with "panic: removed all voters". Status returned after 11 to 22 s, not 2 s.

## Cause

The file `learner` was written after etcd had created its log, so a kill in between left a learner's directory that passed for a voter's.

## Fix

The file is written before etcd loads. It is not synced, so a power loss can still omit it; the third failed start then discards the directory.

## Test

`TestJoinMarksTheDirectoryBeforeTheLoad` fails without the fix.

## Cost

None known.
