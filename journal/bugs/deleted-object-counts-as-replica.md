# A segment without its object counted as a replica

## Found by

A model acting as an independent tester.

## Symptom

With the node stopped, one file in `objects/` was deleted. After the start, status had no under-replicated segment, and `status --wait` exited 0. The documented replacement of the other store then lost the last copy of the bucket.

## Cause

The inventory named segments from their file names. Only a segment's own file lists its objects, so only a read or the scrub found the loss.

## Fix

No inventory names a segment whose objects this process has not opened (`segmentstore/completeness.go`). One that lacks an object is quarantined, as after a read. The periodic comparison with the directory now covers objects too.

| Option | Verdict |
|---|---|
| Open every segment in the first inventory | Right, but each restart of a store then reads about three pages for each segment before the leader may use it. One store with the public network has 190,000 segments, which is minutes on a volume of 3,000 reads a second (projected) |
| The leader compares the sizes that two holders report | Copies of one content differ in size by their format, and one holder may be the only one |
| A flag in the file name | Every existing file would have to be opened and renamed |
| A log of the segments that have objects | It must be complete, so it would need a sync before each upload is acknowledged, and a lost log would hide the damage |
| **A log of the files that have none** | Chosen. It needs no sync, and its loss costs only reads |

## Test

`TestSegmentIsAReplicaOnlyWithItsObjects`, `TestObjectThatIsDeletedWhileTheStoreRunsIsFoundWithoutARead`, `TestInventoryRereadsASegmentWithoutObjectsOnlyIfTheLogLacksIt`, and `storage/deleted_object_counts_as_replica.py`.

## Cost

20 bytes for each segment. The first inventory after the upgrade opens every segment once, and that of each later start opens those with objects.
