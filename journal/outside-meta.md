# Proving outside meta

## Problem

The public network is past protocol 19, and its contracts cannot be executed in Go. A real node had to use `--engine none`, which has
no balances. Operators already have meta, in SEP-54 lakes and Stellar RPC, but every consumer takes it on trust.

## Canonical form

The content digest hashes meta, so every source must give the same bytes.

| Option | Result |
|---|---|
| Store what the source sent | Protocol 19 appears with `TransactionMeta` V2 and V4, and core orders changes by a seeded hash map. No two sources agree |
| stellar-core's own normalization: key, type, hash | It puts RESTORED after UPDATED, which the SDK's ingest package cannot read. It also loses the order of a fee bump whose fee source is the inner source: that list has STATE, UPDATED, STATE, UPDATED for one key |
| Sort by key and order of effect, with the fee source's pair first (chosen) | Equals the bytes that execution already stored, so old digests stay valid |

The first version sorted `txChangesBefore` as one list. 4 real files and 1 recorded chain then failed the STATE check, with "one list has 4 changes".

Galexie sets `BACKFILL_STELLAR_ASSET_EVENTS`, which rewrites asset events before protocol 23 and so breaks the hash in the result. Refusing
such copies would refuse the public lake. Dropping the check would leave events unproven. The canonicalizer instead searches for the original:
the removed administrator is an address of the envelope, and the hash selects the form. Of 1,124 real contract calls, 26 needed that, and all were recovered.

## Order of effect

From protocol 23 the encoded order is not the order of effect: all sequence numbers of the parallel phase are consumed before its first
operation, and transactions of different clusters each see the TTL from before the stage. A STATE of a TTL may therefore be any value that it
has had in the ledger. With these two rules, every STATE of the 2,475 real ledgers equals the value before it.

Old producers omit a STATE when the entry already changed in that ledger, and one gave data entries `lastModifiedLedgerSeq` 0. The prover fills these in from
the state; 450 of 1,156 Horizon ledgers are amended.

## What a wrong copy can do

Flipping one bit in the words of all recorded chains (every word of a record up to 16 KB, a stride above that) gave 6,521,809 copies: 5,820,893 were
refused, 686,976 gave the same canonical meta, and 13,940 changed a value that the ledger overwrites without a STATE. Nearly all of those are in the
old Horizon chains; 66 are TTLs and the like in the others.

## One session for execution and proof

| Option | Cost |
|---|---|
| The worker ends the lease and the scheduler reassigns the range to another engine | A snapshot load for each failure, and new scheduler states |
| The executor applies meta itself | The fallback shares the state cache with the defect that it must survive |
| A session that owns the executor, and passes the bucket list between it and the prover (chosen) | One list clone for each call. After a failure the group is closed again, one ledger at a time |

A clone shares all buckets, so the prover also clones for each ledger, and for each of the up to 30 candidates of the size window. A refused copy
then leaves no trace, and the next source can be tried inside the pool's verify callback, which gives failover and blame for free.

Blame was wrong at first: a chunk that starts before protocol 12 from a mirror's false pending merge fails its first ledger with every copy, and all
six lakes were blamed. That ledger now blames no source.

## Sources

Lakes differ in batch size and RPC has no paths, so the pool cannot name one file for all mirrors. A second downloader would have repeated
its limits, hedging and backoff. Instead a request asks for "the batch with ledger N", and each attempt locates that on its mirror. A checkpoint is split by the largest
batch size, and where a source with smaller batches answers, the rest of the part is fetched in parallel.

"The first stitched copy stays" was not enough by itself. A short segment is later replaced by the full one, and a full segment from another source would
be refused for ever. A worker therefore asks a store for the meta of ledgers that are stitched already, which costs one request for each lease.

## Speed

The goal is 25 core-µs a transaction on `public.json`, whose meta has 3,120 bytes a transaction (406 compressed). `BenchmarkProveChain` counts all
threads: reading the lake, zstd, the checks, and the bucket list with its merges. All figures are measured on a shared machine with a load of 40 to 300.

| Version | `public.json`, one run each | 200,000 transactions, alternated |
|---|---|---|
| The source canonicalizes, and the prover parses that again | 27.7 | 22.4, 19.6, 20.2 |
| The source only validates, in the pass that splits the batch; the prover parses once; sized frames are decoded in place | 24.3 | 19.3, 18.0, 19.8 |

By the first profile the second parse was 2.1 µs, the splitting pass 1.0 and the copy after zstd 0.9; they were not timed separately. What remains is lookups
(4.5 µs, mostly cache misses), merges and their hashes (5), and zstd (2.6). Skipping the lookup for a CREATED entry was rejected: a false CREATED and REMOVED of a live key
would leave the hash unchanged and corrupt past balances.

A wrong guess: zstd's capacity limit looked like a way to grow the buffer and retry, but a frame without a stated size, which Galexie writes, fails with
an unrelated error. Such frames are decoded as a stream.

`sim run --scenario scenarios/public.json --engine meta`, from six faulty lakes with two worker kills, synced in 39.8 s with 906 core-seconds. With execution failing at
191 ledgers it gave the same content digest at ledger 399,999, as did a run without faults.

## Choosing among sources

A worker has up to 256 requests in flight to each source, so a lake with one ledger an object can supply 5,000 ledgers a second at 50 ms of latency. The batches of a checkpoint come from the source of the first,
unless another is four times faster. A source that cannot complete a checkpoint is a last resort for a minute.

## Details of the proof

Events that a source backfilled for protocols 20 to 22 are restored to their hashed form before the result's hash is checked. A persistent entry and its TTL must be marked RESTORED together, exactly if the TTL had expired or was evicted.
The fee less the refund must be `feeCharged`, except for a fee bump at protocol 20, whose `feeCharged` ignores the refund. A contract's statement takes its balances from the end of each ledger and from the events, so it uses no unproven value.

## The repairs of protocol 24

The repaired values come from the hot archive at the end of the upgrade's checkpoint. For an entry that is restored before that end, the value comes from the RESTORED change. That lacks
`lastModifiedLedgerSeq`, which a built-in table gives for each of the public network's 478 repairs. On another network, the node searches for it, at last in the earlier meta.
If no source has the end of that checkpoint, a clone or restore takes each archived entry's last write from the earlier meta of its source. On the public network it reads only the ledgers of that table.
