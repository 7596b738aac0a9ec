# A new node waited for a deleted node's stores

## Found by

A model acting as an independent tester.

## Symptom

A new node with other store names, which reused a configuration file, waited for the old names. No message said where they came from.

## Cause

The members file beside the configuration outlives the node, which is its purpose.

## Fix

The wait stays, since the leader cannot tell this from a lost catalog. Its message names the file to delete.

## Test

`new_node_awaits_old_members.py` still shows the wait, and runs as an expected failure.

## Cost

Reusing a configuration without `store_names` for other stores takes that step.
