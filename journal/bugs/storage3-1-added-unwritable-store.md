# An added store with a full disk stopped a node of one store

## Found by

A model acting as an independent tester.

## Symptom

The watermark stopped, and status and RPC gave 503 with a cause that named no store. In 3652da2 the watermark stops too.

## Cause

The leader started the change of the members as soon as the store connected. The new majority was 2 of 2.

## Fix

A store waits until it has persisted the present record. Meanwhile it receives no segments and occupies no vacancy, and status lists its disk errors.
The first members of a node are exempt, since no other quorum exists. The 503 names each member that cannot write its record.

Keeping the store active and delaying only the change was considered. The watermark could then pass segments that only a non-member holds.

## Test

`TestStoreJoinsOnlyAfterItHasPersistedTheRecord` and `TestAddedStoreThatCannotWriteIsNamedAndStopsNothing` fail without the fix.
The script is `testdata/bugs/drains/added_unwritable_store_stops_node.py`. In `TestOnlyMemberIsNotExcluded`, the added store now persists the record before the drain.

## Cost

A join takes one more record write. Of several spares, the first to write joins, not the first that connected. A new leader waits up to 5 s for a joining store that reports no failure.
