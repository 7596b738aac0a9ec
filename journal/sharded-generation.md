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

## Shortening the serial part

`mainnet-large.json` has 302M transactions and 50M accounts. It keeps the 2M ledgers of `mainnet-cluster.json` and has 2.5 times the transactions in each, about 270 as on the public network.
5M ledgers would have 2.5 times the checkpoints, eviction scans and lake objects, and larger merges.

The chains below have that mix and density. A test build replaced keys and signatures by hashes, so that one shard kept up, and the closing goroutine's CPU time was read from its thread.
All are single runs on a shared machine at a load of 45 to 100, where wall times mean nothing. Every run gave the last ledger hash of the old code.

| Chain | Before, µs a transaction | After |
|---|---|---|
| 2.1M transactions, side by side, without compression | 13.5 | 12.0 |
| 25.5M transactions and 4.2M accounts, one after the other; the second pinned and without compression | 15.8 | 11.6 |

So the time no longer grows with the state. Before, bucket lookups were 17% of the larger run and 6% of a small one. Two thirds of that were bisections for contract data:
the entries of one contract share a prefix, so their tags have 15 distinct bits, every large bucket's filter admits a new key, and each such bucket is bisected by parsed keys.

| Change | Effect |
|---|---|
| Goroutines read the entries of the next 8 batches from a clone of the list, and the closer inserts those that its cache lacks. A preload is dropped if the cache has evicted an entry that changed after the clone | Lookups on the closing goroutine: 69 to 8.6 s of the larger run, together with the next two rows. It costs 2.7 µs a transaction on other cores |
| Contract data whose TTL is absent is not looked up, nor is the ID of a new offer | The second also applies to a sync |
| The eviction scan reads its TTLs together | Not timed apart |
| A table of recent key hashes keeps the preloads from reading hot keys again | Their cost fell from about 5 to 2 µs, on different chains |
| Huge pages for the heap | 26.1 to 24.5 s, side by side. A sync [loses by them](transaction-cost.md#second-pass), since its workers live for seconds |
| The closer's process signs the offer updates of the first 2,000 transactions of a checkpoint, on all cores, from drafts that the shards send ahead. The offers go to the shards on one stream, without a reply | No round trip at a checkpoint. One took 2 to 10 ms or more between separate machines, where the sparse ledgers closed at 3,500 to 6,000 a second. The gain was not measured |
| No merge starts that only a ledger after the last would commit, and buckets above 32 MiB take up to a third of the memory before the disk | See below |
| Consecutive operations of one source share a signature check; no prefetch of issuers from protocol 13; addresses in contract keys are compared without the SDK | 23.2 to 22.7 s, sharing a core |

| Not kept | Result |
|---|---|
| The preload also brings all of a ledger's entries into the CPU's caches, instead of each 32 transactions | 24.5 against 25.2 s, within the noise, for more code. A ledger's meta alone fills the L2 cache |
| An entry cache of 24 MiB, for a denser table | 26.6 against 26.1 s |
| Sellers outside the blocks of the order book, which halves them | 1.38 s in the book against 1.15 to 1.37 |
| A cache of pool IDs | No change |

What remains is flat: 48% applies classic transactions, 15% adds bucket batches, 10% reads entries into the CPU's caches and 6% applies calls. SHA-256 is 9%, in several of these.

The live state of the larger run had 61 bytes a transaction, so `mainnet-large.json` ends with a projected 18 GB. A pending merge holds its output beside its inputs, which gives a peak of about 26 GB
shortly before ledger 1,966,080. The merge into level 10 that starts at ledger 1,572,864 would have added 7 GB, and no ledger of the chain commits it.
With 32 GB of memory, up to 10.7 GB are in the arena and the heap has about 3 GB. The files then take 15 to 18 GB, which leaves no spare page cache at the peak.

At 11.6 µs, 302M transactions take a projected 58 minutes without any wait, and about 4.5 core-hours on the closer. The goal of one hour therefore has no margin.
