# A retry that waits for a connection confirms a false halt

## Found by

A model acting as an independent tester.

## Symptom

One worker cannot reach the mirror. The other is busy, and has one connection to a mirror that takes 2 s for each file. The state is `halted` for 22 s, and `status --wait` exits 3.
The halt does not settle, and ends when the healthy worker's retry completes.

## Cause

The retry's requests wait in the worker's queue behind the prefetches of its chunk. A retry without progress for 6 s counts as a failure, which confirms the halt.

## Fix

[Rounds of probes](../probe-rounds.md). Before them it was left open. The [fix of the block's cause](record5-1-outage-at-chunk-start.md) shortened this halt from 60 s, and the healthy worker keeps its chunk.
The scheduler cannot tell a queued request from one that fails transiently, and waiting for the retry's result would delay every true halt by further transient timeouts.
Priority for a retry's requests in the mirror pool is untried. It would delay a follower on the same worker.

## Test

`mirrors/one_worker_halts_at_chunk_start.py` and `TestProbeDoesNotWaitForTheConnectionOfAnotherFetch`.

## Cost

None.
