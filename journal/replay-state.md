# Ledger state during replay

## Problem

A payment touches an account three or four times (fee, sequence number, operation), and meta holds each version before and
after. Decoding an entry with the SDK costs about 1.1 µs and encoding it 0.45 µs, so SDK structs would have cost more than
the few microseconds that the generator's sequential loop allows. That is an estimate; a struct version was not built.

## Decision

Entries stay in XDR, and accessors edit them in place.

- One undo log serves three purposes. Its saved bytes are the STATE change of the meta, the rollback of a failed operation
  or transaction, and the proof of whether an entry existed before the ledger (INIT or LIVE).
- stellar-core counts an entry as changed when it was loaded for writing, even if its value is the same. Every setter
  therefore records the entry, and no values are compared.
- The cache is a chained hash table of fixed-size entries with the key and value inline, recycled by clock eviction between
  ledgers. A miss allocates nothing once the cache is full. Absent entries are cached too.
- An entry is validated once, when it is loaded.

## Measured

On a shared 32-core AMD EPYC virtual machine under other load; one thread; three runs.

| What | Result |
|---|---|
| Empty ledger, with header check, meta and snapshots (`BenchmarkAdvanceEmptyLedgers`) | 1.9, 2.2, 2.6 µs; 2.8 allocations |
| Replay without signatures, 13 transactions a ledger, cold start (`BenchmarkAdvance`) | 9.1, 9.7, 9.7 µs a transaction |
| The same with the cache emptied after each ledger | 9.3, 10.3, 10.3 µs |
| 260 transactions a ledger, with and without the cache | 7.2, 8.0, 10.2 and 7.8, 8.3, 8.8 µs |
| `Producer.CloseLedger` in the generator, 1.7M transactions, no meta (one profile) | 6.5 µs a transaction, of which 2.0 are the bucket list |

The wrong guess: the cache was expected to be a large gain. Across ledgers it saves about 5%, within the noise, because a
lookup in resident buckets costs little more than a cache miss in a large table. The cache is still needed within a
ledger, and should matter more when bucket pages are not resident, which was not measured. A small budget is safe.

Lookups in the table are 5% of replay, nearly all memory stalls. A prefetch pass over a ledger's accounts was not tried.

## Order of meta

stellar-core's test normalization sorts a whole list by key and then by change type. For a fee bump paid by the inner source
that gives STATE, STATE, UPDATED, UPDATED, whereas readers expect each UPDATED directly after its STATE. The engine sorts
each step and keeps the steps in order, as stellar-core's real output does. The tests normalize both sides.

## Old protocols

The first version refused sponsorship, pool shares and the defects of protocols before 10.
[classic-replay.md](classic-replay.md) describes how they are reproduced now.

Comparing the envelope parser with the SDK on every truncation of three envelopes found a panic on empty input.
