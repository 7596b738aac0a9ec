# Control plane: who reports a segment, and what etcd holds

## Problem

The first plan had a worker upload a segment and then commit a receipt, with its replicas, to etcd. Working through
the disk faults on paper showed two races that this leaves open:

- A worker uploads to a store, the store restarts with an empty disk and reports its inventory, and then the worker's
  commit arrives and claims a replica that no longer exists.
- An inventory is taken, a later upload is committed, and applying the inventory removes a replica that does exist.

## Options

| Option | Outcome |
|---|---|
| Worker commits, with a store generation in each acknowledgement and a sequence number on each replica | Closes both races, but needs a second reconciliation path and one etcd write for each segment. Not built |
| The store reports its segments on one ordered stream that starts with its inventory | No race exists, because each store has one source of facts. A worker that dies between upload and commit loses nothing. Built |

Neither choice rests on a measurement. Replica locations became soft state, like leases, and etcd holds only stitched
receipts (in pages), the watermark, the membership, proven anchors and mirror changes.

The cost is that a new leader must receive the inventories before it schedules. Stitched segments are reported as ranges
and only the others with receipts. `coordinator-scale.md` has the measured failover and rebuild times.

## Consequences

- **Epoch per leadership.** Every leader takes an epoch above all that the stores have seen, so an ordinary failover,
  an old catalog and an empty catalog share one code path: adopt the highest watermark as a floor, and stitch up to it again.
- **Sessions are streams.** A killed process closes its stream, so its range is offered again after a 300 ms grace and
  not after a heartbeat timeout. Only paused and cut-off processes need the 4 s timeout.
- **Stores need no catalog.** They route by each other's coverage and get only the checkpoint digests from the leader.

## Messages

Messages are Go structs sent by connect with a CBOR codec, not protobuf. Hashes are `[32]byte` and ranges are domain types
from the wire to the state machines, so there is no generated code and no conversion layer. The price is that other
languages have no schema, which internal ports do not need. In a 4 s profile of the leader with 200 workers, encoding and
decoding took 11% of its CPU; system calls and scheduler wake-ups took most of the rest.

## Content digest

It must be computable in parallel, independent of the segment size, and available at any ledger.

| Option | Why not, or why |
|---|---|
| One hash chain over ledgers | The coordinator would need 32 bytes for each of 48M ledgers |
| Sum of ledger hashes modulo 2^256 | Composes freely, but collisions can be constructed by generalized birthday attacks |
| Merkle tree with compact ranges | Composes freely, but each receipt and each stitched boundary needs about 26 hashes |
| A chain within each checkpoint, and a chain over checkpoints | Four hashes a receipt, 24 MB for 48M ledgers. Chosen |
