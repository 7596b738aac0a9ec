# `network=none` turned an unfinished sync into `synced`

## Found by

A model acting as an independent tester.

## Symptom

The target of a halted node fell to its watermark, and `status --wait` exited 0.

## Cause

Removing an endpoint revokes its hashes above the watermark, and the command did not consider that effect.

## Fix

The command refuses it while the node is below its target and not `synced`, and states the effect. `--no-check` overrides that, since revoking the hashes of a wrong endpoint must remain possible.

## Test

`TestNetworkRemovalIsRefusedDuringAnUnfinishedSync`.

## Cost

`network=none` needs a status from the leader, or `--no-check`.
