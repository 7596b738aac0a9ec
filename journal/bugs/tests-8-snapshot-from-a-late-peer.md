# A test requires a peer to answer within a second

## Found by

A CI run on an overloaded machine.

## Symptom

`TestEveryStoreSuppliesSnapshotsOfUnstitchedSegments` failed once on an overloaded machine: a bucket of a peer was not found.

## Cause

By reading, the store had waited `locateTimeout` for its peers. A miss is then right, since the worker asks the mirrors.

## Fix

The test repeats a miss that took at least that long. A quicker one still fails it.

## Test

That test. The failure was not reproduced.

## Cost

None.

## Second reading

A second model found the test weaker: it also excused a store that waited for the timeout although a peer had the file, if a later attempt succeeded.
The repetition is removed. The test gives its stores a `LocateTimeout` of 30 s, and any miss fails it again. The product's miss after one second is right, since it only costs a mirror request.
