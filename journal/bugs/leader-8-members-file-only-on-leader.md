# A coordinator that never led had no members file

## Found by

A model acting as an independent tester.

## Symptom

With only a count of stores, after the loss of every catalog, a former follower took a new store for the node and reported 0 after 2047.

## Cause

Only the leader's save of the catalog wrote the file.

## Fix

Each follower watches the catalog's metadata (`catalog.Watch`) and writes its own file. It applies only linearizable reads under a recovered leader, since its local copy may be a restored one. The names are compared with the file instead of a cached copy, so a failed write or a deleted file is repaired at the next change of the metadata. Coordinators that share one configuration use separate temporary names.

## Test

`TestEveryCoordinatorWritesItsMembersFile` fails without the fix. `members_file_only_on_leader.py` passes.

## Cost

A follower makes up to ten linearizable reads a second while the metadata changes; not measured. The file of a stopped coordinator misses the changes that are made meanwhile.
