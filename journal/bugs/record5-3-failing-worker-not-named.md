# A worker that fails every lease is neither backed off nor named

## Found by

A model acting as an independent tester.

## Symptom

One of five workers gets 404 for every file. It fails 57 to 83 leases, status has no error, and the sync takes 46 to 53 s, against 30 to 34 s without that worker.
If only its transactions files fail, the sync takes 83 to 96 s.

A worker that fails transiently also gets the rest of the lowest chunk again after each failure. While all others are busy, the watermark then advances by one segment for each `transient_timeout`.

## Cause

One worker's report rules out a snapshot for all, with a doubling span, and no other worker tries it. Only an urgent retry that starts within 1 s of a first failure can refute that failure, so the other retries count for nothing.

## Fix

[Rounds of probes](../probe-rounds.md). Before them it was left open. An attempt counted a failure as refuted once another worker replayed that checkpoint, unless the first had made progress meanwhile. It is reverted: in the scheduler's test harness,
with a mirror that gained one missing file every 7 s, it backed off and named all four healthy workers. A later success does not show that the file was available at the time of the failure.
It also left the snapshots ruled out. A confirmation of each bad snapshot by a second worker is untried, and would repeat the download of every snapshot that is really bad.

## Test

`mirrors/one_worker_rules_out_snapshots.py` and `TestWorkerThatFailsEveryLeaseIsNamedUntilItIsRepaired`.

## Cost

None.
