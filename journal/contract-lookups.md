# Lookups from protocol 20

[How a chunk starts](../docs/snapshots.md#lookups) describes the design. Figures are measured on one shared, overloaded machine unless labelled otherwise, so compare CPU time and bytes.

## The problem

The first sync of `mainnet-cluster.json`, on 175 one-core workers and 16 four-core stores, was at 45% after 145 s. Nearly all workers had chunks from protocol 20, and waited for lookups 70% of the time.
A round took 7 s. Three stores were saturated, and workers sent 12 GB of keys for 2.3 GB of replies. There were two causes.

- **Offers.** Execution fetches all offers at its start, but the proof of meta asks for each one that is created or changed. All offers of one account have one tag prefix, so the store
  parsed and hashed a market maker's whole run, 500 to 2,200 records, for each key. The filter hardly helped, since such a run takes most of the 2,047 hashes of a short selector.
  On the three stores that scan was 49 to 84% of the CPU time.
- **Contract data** was sent as whole keys to each of about 12 buckets, for the same reason: one contract has one prefix.

The first guess, a degenerate search for contract keys, was wrong. Those were bisected, and took 1 to 2% of the saturated stores' time.

## Options

| Option | Verdict |
|---|---|
| Scan a run once for all of its selectors | Each round still scans each busy seller's run in each bucket, and the requests stay as large |
| Send offers as whole keys too | It removes the scan, but adds 52 bytes for each offer and bucket to the 12 GB |
| Omit the bytes that a key shares with the previous one | A balance still has the 32 random bytes of its owner |
| Do not ask for a created offer, since its ID is new | It replaces a check with an argument, and does nothing for changed offers |
| **A selector that is a hash of the whole key, and a hash index in the store** | Under 5 bytes and one block for each key |

Such a selector has the entry type and 59 bits of hash, of which a request has 39. It has the layout of a tag, so the request's format and the worker's table of answers serve both, and
the cache of whole keys is deleted. Nothing new is trusted: the store returns every record with that hash from blocks with checksums, and the worker compares the whole keys.

The index is built by one counting sort after the last byte arrives. It has 4.5 bytes for each record, and 8 more until it is built (computed). It replaces 2 bytes of filter, and for contract data the last key of each block.
Blocks of contract data therefore shrank from 4 KiB to the usual 800 bytes. A table with probing was rejected, because chosen keys could make its construction quadratic.

## Results

`BenchmarkWriteAnswerInARunOfOnePrefix` asks for offers of one account that has 2,000 records, half of them absent. A key took 57 to 69 µs, and now takes 0.30 to 0.34 µs. Contract data takes the same.

Two chains of 25,000 ledgers and 1M transactions of the `public` mix, with 190,000 accounts, were synced by 4 workers and 2 stores with `remote_level` 5.
One stays at protocol 19, and one has protocols 20 to 30 with 35% contract calls. The latter ran twice with each build, side by side, and all four digests were equal.

| For each transaction | Classic, after | Contracts, before | Contracts, after |
|---|---|---|---|
| Bytes of requests | 8 | 131, 132 | 28, 27 |
| Bytes of replies | 15 | 34, 36 | 33, 29 |
| Core-µs of the stores, for all work | 6.8 | 15.5, 16.6 | 13.0, 13.1 |
| Core-µs of the workers | 51 | 78, 76 | 77, 72 |

In profiles of the first 12 s of one pair, answering took 1.38 core-seconds before and 0.31 after. These chains understate the gain, since their state is a hundredth of the cluster's.

A chain of 50,000 ledgers with all protocols was of no use: most of its chunks fell back to whole snapshots, with either build, and sent only 2 to 3 MB of lookups.

## On 175 workers

One run on separate machines synced after 125.4 s. It also had the corrected estimate of the contract era's work, which gives that era fewer workers, so not all of the gain is from this change.
Workers waited for lookups 6% of the time, against 67%. A round took 0.28 s. They sent 5.4 GB and received 7.0 GB for the whole chain, and no chunk fell back to a whole snapshot.
There were 6,098 misses, which took 167 s in all; their cause was not examined. Replay ended after about 96 s. The last object took 66 s to compress, in step with its copy to the second store, and was ready at about 117 s.

## Not built

- Hashed selectors for trust lines and data entries. An account's run of those is scanned as its offers were, but has at most about 2,000 records: 1,000 entries, and as many tombstones.
  A worker that executes finds its local keys by their tags, and would have to ask for all trust lines again.
- Fewer keys. Requests are still 3.4 times those of a classic transaction, since the proof asks every bucket for the absence of each created entry and its TTL.
- Filters at the workers, and dividing a hot bucket, for the reasons in [served-buckets.md](served-buckets.md).
