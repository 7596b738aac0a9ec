# A store that reached only the leader lacked the digests of new ledgers

## Found by

A review of [the relay of digests](../coordinator-scale.md#digests-from-store-to-store).

## Symptom

In a node of over six stores, a store that reached the leader but no other store answered 503 even for newly stitched ledgers on its own disk.

## Cause

The leader sends a backlog of over 256 digests to six stores, and left the others to their peers whether or not they reached any.

## Fix

Each store already reports the peers that it reaches. One with such a backlog that has reached none of the six for 3 s gets it from the leader.
The delay covers a new session, in which a store has not yet probed its peers. Without it, a failover would send the backlog to every store.

## Test

`TestStoreThatReachesNoReceiverIsSentALongBacklog`, in virtual time. It also has a store that reaches only the cut-off one, and one that reaches a receiver and must get no backlog.

## Cost

Up to 33 MB from the leader for each such store. Ledgers that only other stores hold remain unavailable at that store, as in a node of any size.
