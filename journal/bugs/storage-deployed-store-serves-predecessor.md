# Under the supplied unit and manifests, a store served an earlier node's directory

## Found by

A model acting as a developer, as the part that [an earlier fix](leader-7-foreign-directory-without-leader.md) left open.

## Symptom

A node replaced another with the same secret, addresses and paths. The earlier data of one store was put back while no leader ran, and the store answered 200 with the other chain's ledgers.

## Cause

Only the copy of `admission` beside the directory names the later node. The unit makes the parent read-only, so there was no copy. In the manifests the parent is writable, but is the data's own volume, so the earlier copy came back with the data.

## Fix

`--admission-directory` holds one more copy, and either copy overrides the directory's file. The unit passes a second `StateDirectory`, outside `/var/lib/ledgersync` since a data disk may be mounted there. The manifests pass a second claim. The data's path is unchanged, and an absent copy overrides nothing.

Not chosen: a writable `/var/lib/ledgersync` would open the other roles' data to the store, and an `emptyDir` ends with the pod, which a change of the volume replaces.

The general case stays open. A store that has no copy cannot tell the two histories of the earlier entry apart. Requiring a leader then would break W3 for every store with a read-only parent and for every disk moved to a new machine.

## Test

`identity/predecessor_directory_under_deployed_mounts.py` takes the flags and writable mounts from `deploy/`, and runs the store as user 65532 in a mount namespace. Both deployments gave wrong ledgers before the fix and 503 after it, and both serve their own data without a leader. Neither systemd nor Kubernetes ran it; the unit passes `systemd-analyze verify`.

`TestDeployedStoresHaveASeparateWritableAdmissionDirectory` fails with the earlier files, and `TestCopyDirectoryOverridesAnEarlierNodeUnderAReadOnlyParent` without the copy.

## Cost

One flag, and a claim of 1 GiB for each store. Claim templates are immutable, so the upgrade deletes and recreates the StatefulSet.
