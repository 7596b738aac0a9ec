# Open: the drain of a replaced store lowers the watermark after a restore

## Found by

A model acting as a developer, from a limit in docs/guarantees.md that had no test.

## Symptom

A node had `stores = 2` and no `store_names`, and s2 replaced s1. The coordinator, its members file and s0 were restored from before that, while s2 was stopped.
The leader waited for s1. After its drain, the node reported 2056, below the earlier 2089.

## Cause

Nothing that the leader can read names s2, and the drain lowers the count of stores that it awaits.

## Fix

None. The leader has the same inputs as one whose s1 is gone and was never replaced, which must report after the drain. Only a second statement
by the operator could separate the two. With a current members file the leader waits for s2.

## Test

`drains/drain_of_replaced_store.py` is an expected failure.

## Cost

None.
