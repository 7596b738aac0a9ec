# Two leaders reported after a re-formation

## Found by

A model acting as an independent tester.

## Symptom

Status gave 2085 after 2122.

## Cause

A read was confirmed only by the leader's own catalog, and two catalogs can each have a quorum.

## Fix

A majority of the stores confirms each read, in a second session that touches no disk. An echo in the main session would wait behind a blocked write. A random leader ID separates equal epochs. A store that lost its disk has forgotten the newer leader, so the fence assumes that the majority's disks are intact.

## Test

`TestLeaderWithACatalogQuorumIsFencedByTheStores` fails without the fence, and without the leader ID.

## Cost

With three coordinators, status and RPC need a majority of the stores, which is both of two. One more round trip for each read; not measured.
