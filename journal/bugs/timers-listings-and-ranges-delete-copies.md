# A timer, a failed listing and a late command could delete a copy

## Found by

A model that reviewed the design, by reading. Each was reproduced in a test of one package, not with the real programs.

## Symptom and cause

- An object without a segment was deleted after 10 minutes, also while the copy of its segment still fetched the next object. Such a move never ended.
- An error of listing `foreign/` counted as an empty directory, so the objects of its segments were deleted.
- Deletions and verifications named a range. If the store had replaced that range's content meanwhile, the new copy was deleted, or the old one's verification counted for it.

## Fix

An object stays while a copy of its ledgers waits or runs. A failed listing deletes nothing, and `vfs.ListIfExists` is the one place that takes only an absent directory for an empty one. The migration had the same mistake twice: it took an
unreadable catalog directory for that of a new member, and unreadable segments for none. Removals, verifications and their results carry the segment's ID.

## Test

`TestObjectStaysForAsLongAsItsSegmentIsCopied`, `TestObjectsStayWhileTheForeignDirectoryCannotBeListed`, `TestRemovalsAndVerificationsOfOtherContentChangeNothing` and `TestVerificationOfOtherContentJustifiesNoDeletion`.

## Cost

Cluster protocol 6.
