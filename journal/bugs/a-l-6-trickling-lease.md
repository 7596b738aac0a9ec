# A worker on a very slow link kept its lease

## Found by

A model acting as an independent tester.

## Symptom

At 300 B/s the watermark stayed 0 beside an idle worker.

## Cause

Any byte counted as progress, and only a lease without progress was copied.

## Fix

A chunk whose next segment, or a walk whose result, has taken 18 s and four times the estimate for another worker counts as stalled, if another worker is idle. It keeps running, so a slow link that is the only one finishes.
Each further copy waits four times as long. A load of a snapshot is copied only while its worker has received some, but not all, of the expected bytes.

A minimum rate for progress was rejected: a link just above it has the same effect.

## Test

`TestTricklingLeaseIsCopied`, `TestCopiesBackOffIfEveryWorkerTrickles`.

## Cost

If the sources are slow for every worker, idle workers fetch some files twice or more. Not measured. A slow load is not copied once it exceeds the estimated size, which is 2 MB without a survey of snapshots.
