# A replaced `--output` lost its owner and group

## Found by

A model acting as an independent tester.

## Symptom

A file of 1234:1234 with mode 0640 became 0:0 after a command of root, so its owner could no longer read it.

## Cause

The temporary file took only the mode of the file that it replaced.

## Fix

It also takes the group and the owner, each if the process may set it. That follows the rename, so a change of owner cannot make the rename or the cleanup fail.

## Test

`TestOutputKeepsItsOwnerAndGroup` fails without the fix, and is skipped without the permission to change an owner. `reports/output_loses_owner.py` and its control pass.

## Cost

Two system calls. The file belongs to the user of the command between the rename and those calls, and stays so if they are refused. ACLs and extended attributes are not copied.
