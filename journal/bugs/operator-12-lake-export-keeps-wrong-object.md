# A lake export keeps an object with wrong meta

## Found by

A model acting as an independent tester.

## Symptom

`export` reported every object as kept and exited 0, although one had a wrong balance.

## Cause

After the content digest had failed, an object was kept if its first record stated the right ledger hash.

## Fix

The canonical form of each existing record must equal the node's meta. Otherwise the export writes everything else, names the objects and exits 1.
It does not replace them, since the node's meta may be the unproven one, and another writer's object has events that the node cannot restore.

## Test

`TestLakeExportComparesTheMetaOfExistingObjects`.

## Cost

Each run converts another writer's objects to the canonical form. Not measured. That conversion has no ledger state, so it rejects
backfilled events of one call with many different asset administrators.
