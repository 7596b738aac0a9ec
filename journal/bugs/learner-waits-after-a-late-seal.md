# A coordinator joined a new generation one failure timeout late

## Found by

A model that repeated `go test ./...`. `TestColdStartWaitsOnlyForRecentlyPresentCoordinators` failed once, in virtual time.

## Symptom

After a cold start, a coordinator that the round did not need had no quorum for over 0.7 s, while all other members had one.

## Cause

Its seal gave it a new raft ID, but the round ended before that reply. The new raft leader added it as a learner with the ID of an earlier header.
The process ignores messages to that ID, and a member has one node, so the new ID had to wait until the old one had been silent for the failure timeout.

## Fix

The leader replaces a learner as soon as a later header of its process states another raft ID. Voters are treated as before.

## Test

`TestLearnerWithANewRaftIDJoinsBeforeTheFailureTimeout` failed 40 of 40 runs before the fix, and none after it.
A copy of the first test, with its outage of 2 minutes shortened to 3 s, failed 30 of 960 runs before and 0 of 960 after. The test itself is unchanged.

## Cost

A header that was delayed past the addition of a learner can cause two needless changes of the configuration.
