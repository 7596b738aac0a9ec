# `replicas` could exceed the active stores

## Found by

A model acting as an independent tester.

## Symptom

A drain and `settings set replicas=3` that overlapped both exited 0, and the watermark stood. So it did after `sync --stores 2 --replicas 2` on a node with a drained store. Another run, with a higher `--stores`, raised a chosen `--replicas 1` to 2.

## Cause

The change of the settings counted the active stores before its commit, and not in it. `sync` counted the processes that it runs, drained ones too, and took any growth of the stores for that from one.

## Fix

The change counts the active stores of the record that it changes, as a drain does. `sync` counts those that are not drained, and raises the replicas only when a second store joins the first. That first took a node that had lost its layout and two directories for one of a single store, as a tester found (`commands/one_store_directory_lowers_replicas.py`).

## Test

`TestRaiseOfReplicasIsRefusedIfADrainCommitsFirst`, `TestDrainedStoreHoldsNoReplica`, `TestRunWithoutTheFlagKeepsTheReplicas`, `drains/replicas_raised_during_drain.py`, `drains/sync_counts_drained_store_for_replicas.py` and `commands/more_stores_raise_replicas.py`.

## Cost

None.
