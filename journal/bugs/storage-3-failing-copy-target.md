# One store whose writes failed blocked every copy that ranked it first

## Found by

A model acting as an independent tester.

## Symptom

With one read-only disk among three stores, a restart of another store stopped the watermark for good, and lost replicas were never restored.

## Cause

A copy always went to the first store in rendezvous order that lacked the segment, however often it had failed.

## Fix

Targets are ranked by their failed copies: those of this segment, plus those of any segment since the store's last success. None is excluded, and the backoff is for each target.

Rotating for each segment, as suggested, is not enough: a store delays every copy for up to a minute after a failed write, so each new segment would
wait that long first. For the same reason a copy in flight to a failing store does not keep a better target from starting one; the loser is cancelled.
The balancer had the same mistake, and now changes a failing receiver.

## Test

`TestCopyGoesToAnotherStoreAfterAFailure`, `TestFailingStoreIsUsedOnlyUntilAnotherReturns`, `TestFailingReceiverDoesNotStopTheMovesToAnother`.

## Cost

Not measured. A segment may be copied to two stores at once, and one whose source fails is attempted by each target.
