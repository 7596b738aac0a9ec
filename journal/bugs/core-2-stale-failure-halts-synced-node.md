# A worker's late failure halted a synced node

## Found by

A model acting as an independent tester.

## Symptom

A worker that had been cut off reported its old failure in the last, short segment. The synced node became `halted` for good.

## Cause

The failure became a block of a range that no lease needed, so nothing retried or ended it.

## Fix

A block counts only while a ledger after it is anchored or at the network. Otherwise it is not listed, and is dropped after 6 s, by when the coordinator has seen any ledger that a follower can have failed at.

## Test

`TestLateFailureInACommittedRangeIsNoBlock`.

## Cost

None known.
