# A leader that the stores could not reach kept leading

## Found by

A model acting as an independent tester.

## Symptom

The watermark stood and status failed for the whole partition.

## Cause

Leadership followed only raft.

## Fix

Coordinators tell each other which stores poll them for a leader, and the leader transfers to one that the stores it needs reach. A timeout with a backoff was rejected: it would also rotate leaders while the stores are down, and interrupt drains.

## Test

`TestLeaderThatTheStoresCannotReachHandsOver` fails without the fix.

## Cost

Not measured.
