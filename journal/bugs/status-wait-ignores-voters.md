# `status --wait` allowed a restart that lost the quorum

## Found by

A model acting as an independent tester.

## Symptom

In the documented restart of one zone after another, `status --wait` exited 0 before the returned zone had its vote. Stopping the next zone took the quorum.

Status also said that the node survives the loss of a zone beside a read-only store.

## Cause

The wait looked only at the state and the replicas. The judgement of the zones had its own rule for a writable store, and counted every voter as a vote.

## Fix

Package `survival` judges the loss of each zone, and of each voter without a zone. `survives_loss`, the new `restart_risks`, which `status --wait` waits for, and the check of a drain all use it. It counts only voters that are connected and can write, and takes "writable" from the function that the watermark uses.

| What the wait requires | Verdict |
|---|---|
| That every zone survives | Never ends with two zones, or with one coordinator |
| That every member is connected | Never ends beside a dead store whose copies were restored, although that node may be safe |
| That the raft leader has no change to make | A zone that has been started and has not connected yet causes none |
| **That no risk to queries is left which these members could avoid** | Chosen. An absent member counts, since a zone that is about to return looks like one that is gone |

A tester of the fix then found that the wait never ended in two zones once a coordinator was stopped: an absent member had no zone, so it counted as a third one. The leaders' summary now keeps each member's last zone.

The readiness probe of a store does not use it yet.

## Test

`TestRestartRisksAreThoseThatTheMembersCanAvoid`, `TestVoterThatCannotWriteSurvivesNothing`, `TestStatusHasARestartRiskUntilTheVotersAreComplete`, `TestNextLeaderKnowsTheZonesOfAbsentAndUnwritableStores`, `consensus/removed_coordinator_hangs_status_wait.py`, `TestStatusWaitOutlastsAnOutageAndNeedsEveryReplica`, `record/zone_restart_after_status_wait_loses_quorum.py` and `consensus/zone_status_ignores_read_only_store.py`. `TestStatusNamesEachRiskOfAZoneLoss` moved with the function, and has one more risk.

## Cost

`status --wait` returns no sooner than 3 s after the last change of the members. While a zone of three is gone, it does not return.
