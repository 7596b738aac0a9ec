# `store drain --config` could drain another node

## Found by

A model acting as an independent tester.

## Symptom

With `data = "node"` in the file, the command changed the node below the working directory.

## Cause

The `data` of the administrative commands was not declared as a path, unlike that of `sync`.

## Fix

It is relative to the file. Every other path that the file can hold already was.

## Test

`TestConfiguredDataIsRelativeToTheFile`, and `commands/relative_data_changes_other_node.py`.

## Cost

None.
