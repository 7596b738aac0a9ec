# A leader that no worker could reach kept leading

## Found by

A model acting as an independent tester, by reading.

## Symptom

The stores reached the leader, so status answered, but no lease started and the watermark stood for the whole partition.

## Cause

[The handover](record-4-leader-cut-off-from-stores.md) considered only stores.

## Fix

Workers identify themselves when they poll for a leader. A leader without any worker transfers to a coordinator that they have polled for 2 s.
The stores may not reach that coordinator, which then returns the leadership, so further attempts back off and try each polled coordinator in turn.

## Test

`TestLeaderThatNoWorkerReachesHandsOver` and `consensus/leader_cut_off_from_workers.py`. The backoff has no test.

## Cost

If stores and workers reach no common coordinator, each attempt causes two elections. A leader that some workers reach stays. Not measured.
