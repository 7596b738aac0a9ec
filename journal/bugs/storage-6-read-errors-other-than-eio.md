# Only `EIO` counted as a failed read

## Found by

A model acting as an independent tester.

## Symptom

A segment whose opens failed with `EUCLEAN`, `EBADMSG` or `EACCES` counted as a replica for ever. If it was a short one, its store's session ended twice a second, and no segment of any store was repaired.

## Cause

The quarantine matched one errno. One unreadable receipt failed the whole inventory, and each ended session restarted `store_timeout`, so the store stayed unknown, which holds back all repairs.

## Fix

Any error of the segment's own file or objects counts, except a lack of descriptors or memory. The path decides, because a reader's callback can fail on another file.
The inventory omits an unreadable segment and announces it if it becomes readable. A store is lost after `store_timeout` without a complete inventory, whether its sessions end or hang.
A temporary file that cannot be removed no longer prevents a start.

## Test

`TestEveryPersistentReadErrorQuarantinesTheSegment`, `TestInventoryOmitsAnUnreadableSegmentUntilItIsReadable`, `TestStoreWithoutAnInventoryIsLostAfterTheTimeout`.

## Cost

A passing read error during an inventory may cause one needless copy. An inventory that takes longer than `store_timeout` starts copies, which are cancelled when it arrives.
