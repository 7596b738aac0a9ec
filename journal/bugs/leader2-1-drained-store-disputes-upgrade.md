# An upgraded `sync` without a catalog took its drained store for another node

## Found by

A model acting as an independent tester.

## Symptom

Commit b07d963 or 3b8b471 drained a store and ran once more, and the catalog was lost. After the upgrade, status and ledgers were 503, "Stop those of the other node".

## Cause

Records without a node ID needed a common member, by name and address. Those releases send a drained store no more records, and `sync` has new ports in each run.

## Fix

A record without an ID causes no conflict if another store's record is newer in every part, has dropped that store, and has a member's name in common with it, and if their digests agree. Comparing only names would have accepted any node with the default names.

## Test

`TestStoreThatAnEarlierReleaseHasDrainedCausesNoConflict`, and `identity/drained_store_disputes_upgrade.py`.

## Cost

Format 1 does not list drained stores. If the catalog is lost at its upgrade, and all directories of a smaller node stand in for members, only their content tells that node from this one after a drain.
