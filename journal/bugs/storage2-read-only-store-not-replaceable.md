# One of two stores could not be replaced if its disk was read-only

## Found by

A model acting as an independent tester.

## Symptom

After a third store was added and the read-only one drained, the watermark never advanced again.

## Cause

A change of the members needs a majority of the old ones, which is both. Only the drain of a disconnected store was exempt.

## Fix

A store reports that it cannot write its record. If it is draining, and the others are no quorum without it, it leaves the members as a gone store does. It stays a source of copies until its segments have all replicas. [A later fix](leader2-4-excluded-store.md) narrows that rule.

## Test

`TestOneOfTwoStoresIsReplacedAlthoughItCannotWriteItsRecord`, and `drains/read_only_store_cannot_be_replaced.py`.

## Cost

Not measured.
