# The codec of format 3

Figures are measured on a shared 32-core AMD EPYC at a load of 100 to 300, unless they say projected. Times on it vary by a third between runs, and are about
twice those of an idle machine, so compare only those of one row. Sizes are exact. "Generated" is `public.json` cut to 2M transactions, with a seed that the
encoder's thresholds were tuned on. "Recorded" is 55 public ledgers of protocols 17 to 30. The release is ad0d03ff.

## The problem

Ledger blocks were 554 of a node's 656 bytes a transaction. A prototype took them to 261 with adaptive dictionaries and 16 streams of zstd, but only in blocks of 4 MiB,
and reading one transaction decoded its block: 15 times the cost. With a block for each ledger it had 364 bytes and 3.6 times the cost.

So the size of a block must not set the cost of a read. That rules out adaptive state and a general entropy coder.

## The design

Every value is a list of patches to an earlier value, named by its distance, as in a Git pack. The opcodes are interned, so a fee or a sequence number costs two to four bytes.
A row for each transaction has a byte of its hash and of each account. The reader loads only the pages that it follows. `docs/ledger-codec.md` has the layout.

| Step | Generated | Recorded |
|---|---|---|
| Format 2, bytes a transaction | 556 | 572 |
| First version: only scripts in a table, everything else by distance | 292 | 381 |
| Short and long tables for scripts, IDs and assets; one token for a run of updates | 272 | 371 |
| Final thresholds | 270 | 370 |

Of the 270, 111 are signatures and first uses of IDs, 68 numbers, 39 scripts, 19 distances of bases and 30 other references. The rows, 9, are among the numbers.
The recorded blocks average 3.5 ledgers, which understates them. The 15 consecutive ledgers of protocol 26 take 339 against 569.

## Layouts

Commit 259ed054 has the first column, a block for each ledger, and the next commit removes it. Queries are uncached reads of the dense end of the chain, with about 106 transactions a ledger.
They are the store's core-µs, the median of three alternated rounds with one client. Other changes since the release are included.

| A block ends at | Release | 64 KiB | **8 MiB** | 32 MiB |
|---|---|---|---|---|
| Node, MB | 1,311 | 960 | **721** | 692 |
| Segments, which a clone transfers, MB | 1,220 | 888 | **649** | 620 |
| Sync, core-s | 94 to 95 | 111 | **115 to 121** | 122 |
| `verify`, core-s | 23 to 25 | 29 | **30 to 31** | Not run |
| `getTransaction` | 1,135 | 729 | **895** | 854 |
| The same of 20 hot hashes | 414 | 483 | **590** | 672 |
| Past balance | 2,685 | 1,877 | **2,372** | 3,174 |
| 50 of an account's history | 22,730 | 9,311 | **9,527** | 12,540 |
| Statement of the busiest account, 200 ledgers | 11,834 | 6,054 | **8,869** | 9,032 |
| 50 Horizon payments | | 6,045 | **7,291** | 9,223 |
| `getTransactions` of 200 | 8,187 | 9,564 | **8,501** | 11,819 |
| `getLedgers` of 10 | 5,687 | 15,219 | **14,259** | 16,149 |
| One ledger | 787 | 1,084 | **1,709** | 1,732 |

8 MiB saves a quarter of the bytes for up to a half more in a read. 32 MiB saves 4% more, but a whole ledger needs the block up to it, and so does a cold read and a transfer between stores.

The chain `mainnet.json` cut to 2M transactions was not tuned on. Its node takes 852 MB against 1,603, or 0.53 times.

## Goals

| Goal | Result |
|---|---|
| 0.55 times the bytes | Met: 0.55 and 0.53. The denser index gives 18 of the 590 MB saved |
| 455 bytes a transaction on the real network | Projected 460: 340 of blocks, and an assumed 60 each of index and deep buckets. Patches are not counted |
| Queries at 1.25 times | Met for those that need some transactions, and for `getTransactions`. Missed for an uncached whole ledger, at 2.2 to 2.5 times, and for a hot hash, at 1.4 |
| `verify` at 1.25 times | 1.24 and 1.32 |
| A sync at 0.85 times | Missed: 1.22 to 1.28, with the larger set of index keys |
| A clone in 0.6 times the time | Not measured between machines. It moves 0.53 times the bytes, and checks them at the cost of `verify` |

Encoding takes 7 to 9 µs a transaction against MinLZ's 3, and 23% of a sync. Decoding takes 3.5 for a lone ledger and 2.3 in a scan, against 1.2.
The profile is flat: 15 values and about 60 patches a transaction, each with a mispredicted branch or a cache miss.

One pass from the engine came [later](one-pass.md), with a faster encoder. In a sync's profile, the encoder's own parsing is 1.7% and its hashing 1.1%, the second hash of the set is under 1%, and the whole index is 7%.
Even without all of them a sync would take more than the release's. What did go is the check's second decoding of every ledger for the derived buckets, and the queries' hashing to locate transactions.

## What helped

| Change | Gain |
|---|---|
| A scan copies values from its earlier ledgers, and parses each shared script once | 4.6 to 3.1 µs a transaction. A lone ledger gains nothing |
| No base for an operation or a result below 160 bytes | About a tenth of the time, for 0.2 to 0.8% more bytes |
| Patches for the small buckets | They were meant for protocol 20 and later, but also take the merges with shadows: 3 bytes a transaction on the classic chain |

The store also keeps the pages of recent excerpts, because reading them was half of the time of a busy account's page. That gain was not measured by itself.

## What did not

| Attempt | Result |
|---|---|
| The first estimate: 255 bytes, 4 µs to encode and 2.5 to decode | 292, 9 and 5. Unique scripts alone took 29 bytes |
| Chains of six similar operations instead of one base | 0.4 bytes |
| Cutting long results before each ID, so that their scripts repeat | 0.8 bytes; bases did as well |
| Restarting an entry's chain after 4 or 8 values instead of 12 | 12 or 3 bytes more, and no measurable time |
| Branchless masks of large and of changed words, with smaller tables | 3% of the encoder, within the noise |
| A filter of accounts only | It hid the holders of pool shares, whose key ends with the pool. An existing test found it |

## Ruled out before

These figures are from the review of the release, on an Intel Xeon.

| Option | Figure | Why not |
|---|---|---|
| A witness in place of meta | 204 to 304 bytes generated; 11 to 13% below a codec on recorded ledgers | A read costs ten times as much, and contracts cannot be executed |
| 6+2 erasure coding | Projected 0.68 times the bytes of two replicas, at 0.05 µs a transaction | Placement, stitching, repair and reads all change, and it needs eight stores |
| Signatures with AVX-512 IFMA | 0.84 times the workers' CPU | Assembly of our own |
| 16 lanes of SHA-256 | Projected 5% | The same |
| Plain zstd | 18% fewer bytes | 12 µs more |
