# A leader believed its outdated members file

## Found by

A model acting as a developer, as the cost of [leader 8](leader-8-members-file-only-on-leader.md).

## Symptom

The only store was replaced while a coordinator was stopped. After the loss of every catalog, that coordinator led, took the drained store for the node, and reported 2072 after 2098.

## Cause

The leader read only its own file, although the two others had a current one.

## Fix

Each coordinator's status carries the names in its file, and a cold start awaits their union. The names of a peer that stops answering are kept.

If no running coordinator has a current file, the leader has the inputs of a node whose membership never changed, and whose catalog must be rebuilt from that store. That is [K3](k3-count-without-members-file.md), which 3652da2 states for a store that "was away while the membership changed".

## Test

`TestColdStartUsesTheMembersFileOfEveryCoordinator` fails without the fix. `outdated_members_file.py` showed the bug and passes.

## Cost

A [new node that reuses a configuration](leader-4-new-node-awaits-old-members.md) needs the file deleted on every coordinator. Each rereads it twice a second.
