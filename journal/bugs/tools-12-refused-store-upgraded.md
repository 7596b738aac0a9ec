# A refused store had already upgraded its directory

## Found by

A model acting as an independent tester.

## Symptom

A store that a cluster of format 1 refused could not return to the old binary.

## Cause

The directory was upgraded before a leader had accepted the store.

## Fix

A store upgrades and opens a directory only after its [admission](leader-7-foreign-directory-without-leader.md).

## Test

`TestDirectoryIsUpgradedOnlyAfterItsAdmission`, and `identity/refused_store_is_upgraded.py`, which needs a build of commit b07d963.

## Cost

That of the admission.
