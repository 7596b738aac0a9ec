# `mirror remove` dropped the last mirror if it was also a meta source

## Found by

A model acting as an independent tester.

## Symptom

The command exited 0, and the node had no mirror.

## Cause

The removal of a meta source skipped the checks for mirrors, but both kinds share the list of removed names.

## Fix

A URL that is a mirror in use always passes those checks.

## Test

`TestLastMirrorIsNotRemovedAsAMetaSource`, `meta/remove_lake_removes_last_mirror.py`.

## Cost

None.
