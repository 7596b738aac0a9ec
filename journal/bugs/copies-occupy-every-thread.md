# The copies of a repair occupy every thread of a store

## Found by

A model that reproduced S30 and K25 with real processes, and took profiles and stacks of the stores beside a frozen zone.

## Symptom

From a few seconds after the freeze until the sync ended, every kind of query took seconds. Some were refused with "a majority of the voters has not answered in time".

## Cause

A copy arrives without its index run, so the store decodes all its ledgers. Sixteen copies ran at once, which is the number of threads of a store with four cores.
Each step of a query or of the consensus then waited for its turn among them. Once a quorum read took over 1.25 s, the store also proved every upload,
since it could not tell whether its ledgers were settled. That decodes a segment twice, up to 32 at once, so the overload sustained itself.

## Fix

At most one arriving segment is decoded on each core. Short segments are exempt, since the watermark at the tip waits for them. [The journal](../queries-beside-a-frozen-zone.md) has the figures.

## Test

`TestAtMostOneArrivingSegmentIsDecodedOnEachCore`.

## Cost

A repair gets a smaller share of a store that a sync saturates. A proof may wait behind the copies in progress.
