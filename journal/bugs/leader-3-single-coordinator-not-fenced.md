# A replaced single coordinator reported a stale watermark

## Found by

A model acting as an independent tester.

## Symptom

The machine of the only coordinator and of one store was paused, the coordinator was replaced at another address, and the store was drained. After the machine resumed, that store reported 2064 after 2114.

## Cause

[The fence](record-2-two-leaders.md) was skipped with one coordinator, on the assumption that only `--reform` makes a second catalog.

## Fix

The stores confirm every read. The only exception is the single coordinator that `sync` supervises, whose stores cannot be given another address. The suggested exception for a single store was rejected: a spare store or a client command with the old address can still ask the old coordinator.

## Test

`TestReplacedSingleCoordinatorIsFencedByTheStores` fails without the fix. `single_coordinator_is_not_fenced.py` passes.

## Cost

With one coordinator outside `sync`, status and RPC need half of the stores, and one more round trip; not measured.
