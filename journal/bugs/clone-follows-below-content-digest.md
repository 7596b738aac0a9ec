# A following clone replayed ledgers below its content digest, and halted

## Found by

A model acting as an independent tester.

## Symptom

With `--network` and a `--content-digest` within one segment of the tip, the last segment was replayed from the endpoint if its clone ended after the others. If the endpoint's meta differed from the source's in a value that no hash covers, the node halted as `other_digest`, also after a restart.

## Cause

`needsClone` was false within a segment of the tip, so followers started, and their copy was stitched first. Also, a walk anchors only checkpoints: without a `--trusted-hash` at the digest's ledger, the ledgers after the last checkpoint were never cloned.

## Fix

`needsClone` stays true until the digest's ledger is stitched, and the monitor asks the network for that ledger's hash. The first change alone still halted without `--trusted-hash`. In this phase the followers wait only for a range that is anchored, since no walk may reach the others.

A second tester then halted it with one 503 in reply to the request for that hash. The monitor now repeats that request for up to 5 s before it publishes the source.

## Test

`clones/following_clone_halts_at_digest.py`, also with `no-hash`, `clones/failed_anchor_request_halts_clone.py`, `TestMonitorRepeatsOnlyAFailedRequestForTheAnchorOfTheContentDigest`, `TestCloneSourceIsPolledBelowTheContentDigestWithinASegmentOfTheTip` and `TestMonitorAnchorsTheLedgerOfTheContentDigest` fail without the fix.

## Cost

Followers start after the last segment is cloned. A source that fails for longer than its timeout still leaves the segment to them, and the halt can then occur (by reading). An endpoint that fails that request for longer did too, until a follower took the ledgers up to the digest from the source: `clones/missing_anchor_halts_clone.py`. A node that has halted in this way keeps its segments.
