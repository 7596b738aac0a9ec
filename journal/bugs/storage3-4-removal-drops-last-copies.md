# A pending removal completed although the store had the last copies

## Found by

A model acting as an independent tester.

## Symptom

With `replicas=1`, the store that had received the copies died during the removal, and was replaced with an empty disk. The draining store then left, and its ledgers gave 503. 3652da2 has the bug too.

## Cause

The leader checked that the store is dispensable only when the change of the members started. The commit of that change marked it as drained.

## Fix

The commit only takes the store out of the quorums. It stays listed as draining until the leader finds it dispensable again.
By reading, a leader with an old catalog could pass that check before the store's inventory arrives, so it now waits for the inventory while ledgers below the watermark are not stitched again. That wait has no test.

## Test

`TestPendingRemovalKeepsAStoreThatHasTheLastCopies` fails without the fix. The script is `testdata/bugs/drains/removal_completes_after_loss_of_copies.py`.
The tester's version required every ledger without a mirror, although three segments had no copy left. It now requires the copies of the draining
store's segments without a mirror, and then, with the mirror, the removal and every ledger.

## Cost

A removal takes one more record write.
