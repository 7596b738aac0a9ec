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

An earlier node's directory with the same secret, addresses and path has a valid `admission`. A store therefore also writes that file beside its directory, as `.NAME.admission`, and waits for a leader if this copy is valid for another node.

Still open, and without a fix under W3: that copy is absent, because the parent is read-only and `--admission-directory` is not given (the supplied unit and manifests [give it](storage-deployed-store-serves-predecessor.md)), or the later node never ran the store on that machine. Take two histories. In one, node A is the only node, and its coordinators and other stores are down. In the other, node B has replaced A, its coordinators and other stores are down, and A's directory is put back. The store has the same files, flags and unreachable peers in both, so it does the same in both. W3 requires it to serve in the first.

Binding the file to an inode would refuse a restored copy of the own directory, and accept a remounted one of the earlier node. A peer with another node ID does not show which of the two is right.

## Test

`TestOnlyAnAdmittedDirectoryIsServedWithoutALeader`, `TestWatermarkIsNotWrittenToAnUnadmittedDirectory`, `TestAdmissionIsBoundToThePathAndTheCoordinators`, `identity/foreign_directory_served_without_leader.py`, `identity/foreign_directory_with_same_secret.py`, `TestDirectoryOfAnEarlierNodeAtTheSamePathIsNotAdmitted` and `identity/predecessor_directory_served_without_leader.py`. `identity/predecessor_directory_without_external_admission.py` is an expected failure.

## Cost

Two more files, one of them outside the directory. After the upgrade, or a change of the secret, the coordinators' addresses or its path, a store serves nothing until the cold start has ended, and opens its segments only then. Not measured.
