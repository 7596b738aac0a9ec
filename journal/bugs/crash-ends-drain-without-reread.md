# A crash of a draining store ended its drain without the reread

## Found by

A model acting as an independent tester.

## Symptom

After `replicas` was lowered, the draining store crashed, and `store drain --wait` exited 0 within a second. The store that stayed had undetected damage in six segments, whose last intact copies were released.

## Cause

`IsDispensable` required the verification of the remaining copies only for a connected store.

## Fix

It requires that for every store whose segments the leader knows. A draining store that a new leader has not heard stays until it connects or is lost. An operator can still remove a dead one at once, by draining it again.

## Test

`TestCrashOfADrainingStoreSkipsNoVerification` and `drains/crash_ends_drain_without_reread.py`.

## Cost

After a change of leader, the drain of a dead store ends only at `store_timeout`.
