# Open: Without `store_names`, a new node that reuses a configuration waits for a deleted node's stores

## Found by

A model acting as an independent tester.

## Symptom

A new node with other store names, which reused a configuration file, waited for the old names. No message said where they came from.

## Cause

The members file beside the configuration outlives the node, which is its purpose.

## Fix

The wait has no fix. This script and `new_store_first.py` give the leader the same inputs: a configuration, its members file, an empty catalog, and `stores` empty stores with other names. They differ only in whether the absent members' disks exist. A rule that starts here reports watermark 0 there, which is worse. The members' addresses would not separate them, since new machines have new ones. Binding the file to the cluster secret would not either, and would lose the protection when the secret changes.

The remedy is now one step. The 503 gives the path, the coordinator and the names. The leader starts once that file is deleted on [every coordinator](leader3-3-outdated-members-file.md), without a restart.

## Test

`TestDeletionOfTheMembersFileStartsANewNode` fails without that change. `new_node_awaits_old_members.py` still shows the wait, and runs as an expected failure.

## Cost

Reusing a configuration without `store_names` for other stores takes that step.
