# After a lost catalog, one foreign directory displaced the node's own segments

## Found by

A model acting as an independent tester.

## Symptom

The catalog was lost, and the first store to connect had the directory of a shorter fork. The healthy store moved its own segments to `foreign/` and served the fork's ledgers.

## Cause

The leader counted the first store's segments as proven before it knew the highest watermark.

## Fix

The leader stitches only after it has heard every store, and waits while they are of [different nodes](storage-2-foreign-record-merged.md). Directories of an earlier release have no node ID, and are [compared otherwise](leader-6-foreign-directory-without-id.md). With them (`--released`) the script passed before that change too.

## Test

The tester's script. `TestRecordOfAnotherNodeIsNotMerged` covers the node ID.

## Cost

Not measured.
