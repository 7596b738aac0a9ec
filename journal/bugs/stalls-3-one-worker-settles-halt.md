# One worker's missing files halted the sync beside idle workers

## Found by

A model acting as an independent tester.

## Symptom

`status --wait` exited 3 and status blamed the mirror, although three other workers could read the file.

## Cause

Only a block that was the lowest at its first failure was tried on a second worker before it was listed. One worker fails many ranges, and each becomes the lowest later.

## Fix

A confirmation is now a state of the failed task, which starts when the task becomes the lowest. Until three workers, or all, have failed, it is retried at once on one that has not,
and neither it nor a higher unconfirmed failure is listed. Workers without a recent failure go first. It also ends after 4 s without a running retry, so that it cannot hide a halt. Header walks use the same rule.

A first attempt kept the state on the retry's lease, and was reverted because its test and the script still failed. A lease does not cover the time before it starts, or until the stores report its upload.

## Test

`TestFailuresOfSomeWorkersInSeveralRangesAreNoBlock`.

## Cost

A true halt needs a third attempt. After a transient timeout each confirming attempt takes 6 s. Not measured.
