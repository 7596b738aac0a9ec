# Status kept asking to delete an admission copy that was deleted

## Found by

A model acting as an independent tester.

## Symptom

Under a read-only parent, status said to delete the copy of an earlier node, and still did 75 s after its deletion.

## Cause

[The retry](operator4-4-admission-not-retried.md) judged by the content that the store had read at its start.

## Fix

After a refused write, the store checks whether the copy still exists.

## Test

`TestDeletedCopyOfAnEarlierNodeIsNoLongerReported` fails without the fix. `identity/deleted_admission_copy_stays_in_status.py`.

## Cost

One read for each refused attempt.
