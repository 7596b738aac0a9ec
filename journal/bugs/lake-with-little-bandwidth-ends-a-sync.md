# The last chunks of a sync read a lake with little bandwidth

## Found by

Three runs on 175 workers.

## Symptom

The last worker ended 12 to 14 s after 90% of them, while it read dense checkpoints from the one lake with a cap on its bandwidth.

## Cause

A checkpoint stays with the lake that served its first object. Such a lake answers that single request nearly as soon as the others.

## Fix

A checkpoint leaves a lake whose rate is far below another's, and a refetch asks such a lake last (174fcf96).
A first attempt excluded the lakes with gaps from that choice. The tail remained, and that exclusion now applies only to a fetch that must not change its source again.

## Test

`TestCheckpointLeavesASourceWithLittleBandwidth`.

## Cost

Some objects are fetched twice. The bytes from the lakes stayed at 31 GB.
