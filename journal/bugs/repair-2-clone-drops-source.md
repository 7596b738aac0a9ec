# A following clone dropped its source within a segment of the tip

## Found by

A model acting as an independent tester.

## Symptom

A clone or restore that closes ledgers from meta halted as `unsupported` if the endpoint no longer retained the ledger after `--content-digest`.

## Cause

Since a0d5473 the leader removed the sources from new leases once nothing was left to clone, although replay reads them too.

## Fix

Leases keep the sources until their last known ledger is stitched. A halted follower also makes the leader poll them again, since a new leader does not know them; that path has no test.

## Test

`TestFollowerReadsExpiredLedgersOfTheLastSegmentFromTheCloneSource` and `clones/clone_drops_source_in_last_segment.py`.

## Cost

A halted following node polls its clone sources.
