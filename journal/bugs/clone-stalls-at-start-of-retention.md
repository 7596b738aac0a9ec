# A clone stalls if its source ends in the checkpoint where the endpoint's retention starts

## Found by

A model acting as an independent tester, as a lead.

## Symptom

The source ends at ledger 620, the endpoint retains the ledgers from about 590, and there is no mirror. The clone stayed `syncing` without an error for all of 45 s: at watermark 0, or at the ledger of `--content-digest` if that was anchored.

## Cause

By reading, there are several. The monitor asks the network for the source's last checkpoint, which it no longer retains. `waitForPublication` skips its 20 s of probes only if a source has the whole checkpoint. A third cause, that the planner dropped the source too early, [is fixed](final4-5-restore-stalls-at-digest.md).

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open. An attempt anchored the source's last ledger, and skipped the probes if a source has the needed ledger. The watermark rose from 0 to 447, but all four variants still stalled, so it was dropped.

## Test

`clones/clone_stalls_at_start_of_retention.py`.

## Cost

None.
