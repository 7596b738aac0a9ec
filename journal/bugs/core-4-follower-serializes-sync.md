# One follower replayed the whole history

## Found by

A model acting as an independent tester.

## Symptom

After a second of 404 for the buckets at the tip, one follower started at ledger 1, and the other workers stayed idle.

## Cause

A follower moves below bad snapshots, and owns every range above its position. It never counted as behind, since it gained on the tip.

## Fix

A follower that did not start at the tip counts as behind if more than one uncommitted range lies between them and the tip's snapshot may be tried again. Its ranges then go to chunks, and a new follower starts.
Forbidding the move was rejected: beside mirrors that lag, only such a follower can read the missing ledgers from the endpoint.

## Test

`TestFollowerFarBelowTheTipYieldsItsRangesToChunks`.

## Cost

The sync is sequential for the 20 s in which a bad snapshot is avoided.
