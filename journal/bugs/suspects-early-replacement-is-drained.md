# A replacement that started before the drained store stopped never joined

## Found by

A model acting as an independent tester.

## Symptom

An empty store with the name of a drained one that still ran logged "store is drained" once that one had stopped.

## Cause

A refused duplicate receives the record, so that it cannot pass for a new node. Any store with a record and a drained name counted as the drained store.

## Fix

A record that is marked as a duplicate's counts as an empty disk there.

## Test

`TestDuplicateOfADrainedStoreJoinsOnceThatHasStopped`, and `drains/early_replacement_is_drained.py`.

## Cost

None.
