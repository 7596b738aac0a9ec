# A drain beside a full disk stopped the watermark

## Found by

A model acting as an independent tester.

## Symptom

With three stores, two replicas and one full disk, the drain of a healthy store was accepted and never ended. Status did not say that the watermark could not advance.

## Cause

The drain and status counted connected stores, not writable ones.

## Fix

Both count the stores that are connected, not draining, and whose disks accept writes. A store reports a failed write until a probe of one byte succeeds, so a repaired disk counts again also on an idle node.

## Test

`TestChangesThatWouldStopTheWatermarkAreRefused`, `TestWriteFailureLastsUntilAProbeSucceeds`.

## Cost

One field in the store's report.
