# An ended leadership distributed the segment size that a store had contradicted

## Found by

A model acting as an independent tester.

## Symptom

After a clone with an inherited segment size lost its catalog, its store and workers exited 2 in 6 of 17 runs: "segment size is 64 ledgers, expected 256".

## Cause

A store with another size ends the leadership, but one more step could run. It found the recovery complete, accepted the assumed size, and distributed it.

## Fix

Only `acceptSegmentSize` ends the assumption, and not after the leadership has ended. The mismatch ends the leadership under the same mutex.

## Test

`TestContradictedSegmentSizeIsNeverConfirmed`; `testdata/bugs/clones/inherited_segment_size.py`.

## Cost

None.
