# A drained store that never wrote its record joined again at once

## Found by

A model acting as an independent tester.

## Symptom

The drain of a replacement store with a full disk exited 0, but the store stayed listed and counted for the majority. 3652da2 has the bug too.

## Cause

A store with an empty record counted as a new store that reuses a drained name.

## Fix

The leader remembers the stores that it has removed, until a directory without an identity, or with a record, connects under that name.
A [later fix](leader4-2-drained-store-rejoins-after-failover.md) extends that to the next leaders.

## Test

`TestDrainedStoreWithoutARecordStaysDrained` fails without the fix. The script is `testdata/bugs/drains/drained_unwritable_store_rejoins.py`.

## Cost

None known.
