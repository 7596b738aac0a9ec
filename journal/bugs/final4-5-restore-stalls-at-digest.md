# A restore stalled at the ledger of its digest

## Found by

A model acting as an independent tester.

## Symptom

The backup ended at 705, the endpoint retained 70 ledgers, and there was no mirror. The node stayed `syncing` at 705 without an error in 5 of 5 runs.

## Cause

The planner dropped a source once its last ledger was stitched, although a follower starts at the segment's first ledger. [Anchoring the digest's ledger](clone-follows-below-content-digest.md) had made that the usual case.

## Fix

Without another mirror, a source is kept while it has a ledger of the unfinished segment. The first version kept it beside a mirror too, and a tester showed that a source which then hung stalled a restarted follower for 20 to 72 s. Beside a mirror, it is now [kept for the first follower](operator5-1-unavailable-mirror-stalls-restore.md). [A related stall](clone-stalls-at-start-of-retention.md) remains.

## Test

`TestSourcesAreKeptWhileTheyHaveLedgersOfTheUnfinishedSegment` fails without the fix. `clones/restore_stalls_at_digest.py` and `clones/hanging_source_stalls_follower.py`.

## Cost

Leases name the source for up to one more segment.
