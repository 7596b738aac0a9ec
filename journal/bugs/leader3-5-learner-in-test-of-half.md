# The test of half of the stores stopped a coordinator too early

## Found by

A model acting as a developer.

## Symptom

`TestHalfOfTheStoresConfirmOnlyWhileNoCoordinatorHasLeft` had been changed to accept the message of a cold start, in which the fence is not exercised. With its first assertion it failed 2 of 64 runs.

## Cause

The third coordinator could still be a learner, so stopping the follower ended the quorum. In 160 instrumented runs, 5 of the 7 in which it was a learner ended in a cold start, and none of the 153 others.

## Fix

The test waits for three voters, and has its first assertion again.

## Test

That test, which then passed 140 of 140 runs.

## Cost

None.
