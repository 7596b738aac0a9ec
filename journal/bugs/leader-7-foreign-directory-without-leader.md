# A store served another node's directory while no leader ran

## Found by

A model acting as an independent tester.

## Symptom

A leader refused a store's directory as another node's. Restarted while the coordinator was down, the store answered 200 with the other chain's ledgers.

## Cause

The refusal was kept only in memory. All files of a directory agree with each other, and nothing related them to the configured cluster.

## Fix

A store opens its segments only if the file `admission` matches its cluster secret, its coordinators' addresses, its absolute path and its record's node ID, or once a recovered leader has sent it the settings. A refusal deletes a matching file.

Persisting only the refusal would not have covered a first start. Loopback ports are left out, because `sync` has new ones in each run. Two nodes that exist at the same time on the same hosts therefore differ in a port or a path.

Still open: the directory of a node that had the same secret, addresses and path is served until a leader refuses it. The store then has exactly the files and flags with which that node's own store must serve without a leader. A peer with another node ID does not show which of the two is right.

## Test

`TestOnlyAnAdmittedDirectoryIsServedWithoutALeader`, `TestWatermarkIsNotWrittenToAnUnadmittedDirectory`, `TestAdmissionIsBoundToThePathAndTheCoordinators`, `storage/foreign_directory_served_without_leader.py` and `storage/foreign_directory_with_same_secret.py`. `storage/predecessor_directory_served_without_leader.py` is an expected failure.

## Cost

One more file. After the upgrade, or a change of the secret, the coordinators' addresses or its path, a store serves nothing until the cold start has ended, and opens its segments only then. Not measured.
