# Without the endpoint, lost ledgers above the last anchored checkpoint were not repaired

## Found by

A model acting as an independent tester.

## Symptom

The state stayed `repairing`, with no lease and no halt, although a mirror had the checkpoint.

## Cause

Followers verify their ledgers against the endpoint, so those are stitched without an anchor. The scheduler leases only anchored ledgers.

## Fix

While a stitched range has no copy and every store has reported or timed out, the header hash of the watermark is an anchor. The ordinary walk, replay and halt then apply. Anchoring every watermark was rejected: the set would grow with each followed ledger.

## Test

`TestLostLedgersAboveTheLastAnchorAreReplayed`, and `following/followed_ledgers_never_repaired.py`.

## Cost

Not measured. The repair waits until a mirror has published the checkpoint of the watermark.
