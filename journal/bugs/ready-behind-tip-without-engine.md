# With `--engine none`, a node was ready and gave no warning up to 63 ledgers behind the tip

## Found by

A model acting as an independent tester.

## Symptom

`/readyz` was 200, `getHealth` succeeded and `/v1/watermark` had no warning between two checkpoints, so a client took "not found" for a closed transaction as final.

## Cause

The lag was measured from the target, which that engine rounds down to a checkpoint. [An earlier fix](readiness-fails-at-each-checkpoint.md) had also exempted it from the limit of 12 ledgers.

## Fix

The leader states the network's tip beside the target, and `WatermarkReply.GetHighestClosed` is the only base of a lag. The exemption is deleted. A request still waits only for ledgers up to the target.

| Option | Verdict |
|---|---|
| Warn, but stay ready | A load balancer that has this node beside a current one keeps sending it clients, against the meaning of `/readyz` |
| Let that engine follow single ledgers | A feature. A checkpoint ledger needs the mirrors' buckets, so the node would still be unready until each is published |
| **One limit for every engine** | Chosen |

## Test

`TestLagOfANodeWithoutAnEngineIsMeasuredFromTheTip`, a case of `TestHistoryDoesNotEndBelowAClosedLedger`, and `queries/ready_behind_tip_without_engine.py`.

## Cost

A following node without an engine is ready for at most 13 of 64 ledgers, and never if the mirrors take over 12 ledgers to publish. It nearly always has a warning, and so fails `getHealth`.
Its load balancer must check `/healthz`. The state `synced`, and a node without a network, are unchanged.
