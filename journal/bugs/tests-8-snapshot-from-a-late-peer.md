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
