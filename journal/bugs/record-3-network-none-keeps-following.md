# `settings set network=none` did not stop following

## Found by

A model acting as an independent tester.

## Symptom

Status said `following: false`, but the followers kept polling the removed endpoint, and its ledgers were stitched.

## Cause

A worker ignored an empty list of endpoints, and the scheduler kept its tip and its followers.

## Fix

The worker drops its client. Without a network the scheduler cancels every follower, adopted ones too, and the endpoint's anchors above the watermark are discarded.
Segments that were uploaded before the change are still stitched if they continue the chain.

## Test

`TestRemovingTheNetworkCancelsTheFollowers`.

## Cost

None known.
