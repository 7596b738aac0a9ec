# A store served another node's directory while no leader ran

## Found by

A model acting as an independent tester.

## Symptom

A leader refused a store's directory as another node's. Restarted while the coordinator was down, the store answered 200 with the other chain's ledgers.

## Cause

The refusal was kept only in memory. All files of a directory agree with each other, and nothing related them to the configured cluster.

## Fix

A store opens its segments only if the file `admission` matches its cluster secret, its coordinators' hosts and its record's node ID, or once a recovered leader has sent it the settings. A refusal deletes a matching file.

Persisting only the refusal would not have covered a first start. The ports are left out, because `sync` has new ones in each run. A directory of a node with the same secret and hosts, which no leader has refused yet, is still served without a leader: nothing on the machine distinguishes it.

## Test

`TestOnlyAnAdmittedDirectoryIsServedWithoutALeader`, `TestWatermarkIsNotWrittenToAnUnadmittedDirectory`, and `storage/foreign_directory_served_without_leader.py`.

## Cost

One more file. After the upgrade, or a change of the secret or of the coordinators' hosts, a store serves nothing until the cold start has ended, and opens its segments only then. Not measured.
