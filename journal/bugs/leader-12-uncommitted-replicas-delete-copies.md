# A failed change of the replicas deleted copies

## Found by

A model acting as an independent tester.

## Symptom

With one of two stores on a read-only disk, `settings set replicas=1` exited 1 with `deadline_exceeded`, and about half of the healthy store's segments were deleted.

## Cause

The planner used the new count at once, although the stores never persisted it. The command waited until its own timeout.

## Fix

Surplus copies are kept while a change of the settings or the members is uncommitted. After 8 s the command exits 4 and states what the leader waits for. The change stays pending, since a store or the catalog may already hold it. A refusal beforehand was rejected: it would miss a disk that fails during the change.

## Test

`TestUncommittedReplicaCountDeletesNoCopy` fails without the fix. `failed_replicas_change_deletes_copies.py` passes.

## Cost

None.
