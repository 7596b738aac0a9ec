# A pause of the test process counts as a silent store

## Found by

Repeated runs of the tests with pauses of their process.

## Symptom

`TestLookupsLeaveAnOverloadedStoreOnceTheSecondHasTheBucket` and `TestLookupsStayWithAStoreThatANewLeaderHasNotListedYet` saw a lookup move to the second store.

## Cause

Their fixture shortened the stall timeout to 1 s for all its tests. A query that took longer moved the bucket, as it should.

## Fix

Only the two tests with a silent store have that timeout. The assertions are unchanged.

## Test

With pauses of 0.3 to 1.3 s, the two tests failed in 11 and 1 of 260 runs before, and in none of 280 after.
They still fail if a worker moves at half the queue time, or leaves a store that is not listed.

## Cost

None.
