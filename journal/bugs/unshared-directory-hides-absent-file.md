# `backup` exited 0 after a store had written a repair elsewhere

## Found by

A model acting as an independent tester.

## Symptom

A header file was absent, and the store had another file system at the backup's path. `backup` reported one written segment and exited 0. `verify --backup` then failed.

## Cause

An upload counted as visible if its segment had a size, which the old segment had. Only the repair of a damaged file was checked afterwards, not that of an absent one.

## Fix

A run checks every range in which it has written a segment that existed before. A new segment needs no check, since it is written after its other files.

## Test

`TestRepairThatAStoreWritesElsewhereFails`.

## Cost

One more read of each such range, which includes the last range of a following node.
