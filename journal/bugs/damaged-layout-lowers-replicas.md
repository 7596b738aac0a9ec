# A damaged `layout.json` lowered `replicas`

## Found by

A model acting as an independent tester.

## Symptom

After one flipped bit, a `sync` without flags ran a node of three replicas with two, and the stores deleted a third of the segment files.

## Cause

The layout was restored from the names of the directories, which do not show the replicas. `sync` then took the default, although every record had the count.

## Fix

Only `--replicas` may lower the count (`getKeptReplicas`). Without it, `sync` takes the higher of the layout and the newest record, since a killed run may have changed only the layout. If neither has a count, as after an early release, a node of more than two stores asks for the flag. A failed listing of the directory is an error, where it had counted as no stores.

## Test

`TestSyncKeepsItsReplicasWithoutItsLayout` and `operator/damaged_layout_lowers_replicas.py`.

## Cost

None.
