# The fence stopped queries while one of two stores was down

## Found by

A model acting as an independent tester.

## Symptom

With three coordinators and two stores, stopping one store made status and RPC 503. Commit 3652da2 answers.

## Cause

[The fence](record-2-two-leaders.md) required a majority of the stores.

## Fix

Any set that intersects every majority excludes a later leader, such as one of two stores or two of four.

## Test

`TestStoresThatIntersectEveryMajorityConfirmALeader` fails without the fix. `one_of_two_stores_stops_queries.py` passes.

## Cost

None.
