# A restore exited 3 for a file whose ledgers its backup has

## Found by

A model acting as an independent tester.

## Symptom

A restore's backup ended at about ledger 705, the endpoint no longer retained the start of that segment, and no mirror had the transactions file of 512 to 575. After `publish_grace` the halt was settled, and `sync --exit-when-synced` exited 3. Without that flag the halt ended within 2 s.

## Cause

A block was provisional only if a source had gained the ledger after its boundary. A follower replays its segment from the start, so it had failed below the boundary, and the backup ended at or below it.

## Fix

`isOutdated` also tests the checkpoint that failed.

## Test

`TestBlockIsProvisionalOnceASourceHasTheFailedCommittedCheckpoint` and `clones/restore_exits_on_halt_that_backup_ends.py`, also with `mirror` or `stale`, fail without the fix.

## Cost

A real halt of this kind is reported one retry later.
