# A copy was deleted beside a damaged one

## Found by

A model acting as an independent tester.

## Symptom

With unread bit flips on one of two stores, `settings set replicas=1` deleted the good copy of 8 of 16 segments.

## Cause

A copy was verified when it was written, and counted as intact from then on.

## Fix

Before the leader deletes surplus or superseded copies, the stores that keep theirs reread every page of them and of their objects. A result counts for one deletion, within 10 s. A damaged copy is quarantined, which ends the surplus.
A connected store leaves by a drain only after one other copy of each of its ranges was written or reread during the drain.

## Test

`TestSurplusCopyStaysUntilTheOtherIsVerified`, `TestReportedShortSegmentStaysUntilClientsCanReadItsVerifiedReplacement`, `TestDrainedStoreStaysUntilAnotherCopyIsVerified` and `TestVerificationFindsUnreadDamage`.

## Cost

Lowering `replicas` reads all remaining copies once, and a move reads each copy that stays. Not measured.
