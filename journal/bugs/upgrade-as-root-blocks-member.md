# `upgrade` as root left a coordinator that could not start

## Found by

A model acting as an independent tester.

## Symptom

`upgrade` exited 0. The coordinator, which ran as another user, then failed with "permission denied" for its record.

## Cause

The migration created its files as the calling user.

## Fix

After a migration, even a failed one, root gives its files in the directory to the directory's owner. A refusal of root was rejected, since often only root can replace the configuration file.
After a kill between the two steps, run `upgrade` again.

## Test

`TestUpgradeByRootLeavesTheFilesToTheOwnerOfTheDirectory`, which needs root.

## Cost

One walk of the directory.
