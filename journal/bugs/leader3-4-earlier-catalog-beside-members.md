# An earlier node's catalog reported 0 beside the present node's store

## Found by

The recovery model, at seed 55881 of "count and lost disks".

## Symptom

The catalog of an earlier node was restored, and both its members were drained. A new store reported 0 after 40, while a store of the present node was connected. Shown on the state machine only.

## Cause

The catalog alone made that store foreign, and without names nothing awaited it.

## Fix

While no store has a record of the catalog's node, each foreign store that has connected is awaited like a member. If none has connected, the inputs are those of a node that has lost all its stores, which is [K3](k3-count-without-members-file.md).

The model's exclusions for K3 were wider than the manual, which named only `stores` non-members that connect before any member. The model omitted any outdated non-member beside an unheard member, drains of unnamed non-members, and drains that one fixed member does not hear. The manual now has the condition of 3652da2 again, and states the drain of a replaced store. That has no fix: with the catalog and the other stores from before the replacement, it is the drain of a dead member, which must end a cold start.

One difference from 3652da2 remains within K3. Members that connect after a new node has formed are foreign, and no longer take over by themselves: they have the inputs of stores on another node's directories. Status gives the remedy.

## Test

`TestCatalogThatNoStoreConfirmsWaitsForAForeignStore` and that seed fail without the fix. `TestModelWithOnlyACountFailsOnlyWithinTheDocumentedLimit` runs the modes with a count without any exclusion, and ends a history only at a recovery that omits a member and counts such a store or drain. It passed 15,000 histories in each of the three modes.

## Cost

If every store is empty or foreign, a cold start waits until the foreign ones are emptied or drained.
