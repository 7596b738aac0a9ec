# Followers stayed on an endpoint that lagged

## Found by

A model acting as an independent tester.

## Symptom

With the first of two endpoints three ledgers behind, the node never became `synced`, and status had no error.

## Cause

The coordinator takes the highest tip, but a follower took "not closed yet" from its preferred endpoint as final and never heard the other.

## Fix

Each command to a worker holds the coordinator's tip. For a ledger up to it, the follower asks the next endpoint too, and then prefers the one that is ahead.
The tip decides only whom to ask. If it also ended short segments, a follower that cannot reach the highest endpoint would upload nothing. Polling every endpoint from each follower was rejected for its requests.

## Test

`TestAnnouncedLedgerIsFetchedPastALaggingEndpoint`.

## Cost

One field in the cluster protocol.
