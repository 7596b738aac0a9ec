# Closing a sharded chain once

## The problem

Every shard signed and closed the whole chain, so shards divided only compression and disk. 120M `public` transactions took 35 to 50 minutes on any number of
8-core machines. The goal was 300M in an hour and 60 core-hours, which is 12 µs of wall time a transaction.

## Options

| Option | Verdict |
|---|---|
| Plan effects that do not depend on the apply order, and close ranges in parallel | Fastest, but offer IDs and fills depend on that order. It would change every `public` chain and cost its realism |
| Send hashes to stateless signers | A fee bump signs the inner signatures, so each batch needs two round trips, and the building stays on one machine |
| Each shard plans the whole chain and signs every Nth batch; one process closes | Chosen. Planning costs under 1 µs a transaction, and the bytes stay the same |
| The same, with compression on the shards | About 6 KB a transaction would cross the network instead of 1 KB, or 4 Gbit/s from one machine (projected) |

A third of the transactions name offers, whose IDs only the closer knows. It sends them to all shards at each checkpoint, as varints, and the shards have signed everything else by then.
That is one round trip in 64 ledgers. The closer has no shard of its own, because the buckets of its state and a share of the files may not fit one disk.

## Measured

2M transactions at the density of `mainnet-cluster.json`, with two shards and the closer on one machine:

| Part | CPU µs a transaction | For 300M (projected) |
|---|---|---|
| Closing, on one goroutine | 13.5 | 68 minutes |
| The whole closing process, with parsing and compression | 45 | 3.7 core-hours, or 47% of 8 cores over that time |
| Both shards: planning, signing and writing | 54 | 4.5 core-hours |

These are single runs on a machine with a load average of 116 to 430 on 32 cores, so the caches were shared. No run on separate machines or of 300M transactions was made for this entry.
The goal of 60 core-hours is met by projection, and that of one hour is missed by 13%. Sorting a legacy set by the hashes that parsing had computed, instead of hashing
its envelopes again, saved 0.3 µs (from 1.16 to 0.58 s in all).

The serial part bounds the speed. It is mostly the replay engine itself: 58% applies classic transactions, 17% adds bucket batches, and 10% applies calls.
The state of this chain is small. A state of 20M accounts misses the caches more often, and its merges and the network add waits, which the projection leaves out.
What could still leave that goroutine is small: the hash of a ledger needs its bucket batch, and the next ledger's apply order needs that hash.

## On separate machines

One closer and eight shards, of 8 cores each, generated `mainnet-cluster.json` in 47 minutes (measured once), where 30 were projected. The closer used 2.0 core-hours, and one shard 0.3.
That is 24 µs a transaction, so 300M would take two hours, and miss the goal of one. `public-cluster.json` took 26 to 32 minutes on seven of eight machines that each closed the whole chain.
