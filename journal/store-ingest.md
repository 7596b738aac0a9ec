# Durable ingest on a store

All figures are measured on a 32-core AMD EPYC virtual machine with ext4 (no journal) on a virtual disk, while other
jobs used the machine (load average 9 to 34). They vary widely between runs.

## Problem

A store may acknowledge a segment only when it is durable. Early history yields about 1,000 small segments a second,
late history more than 1 GB/s, and the tip one tiny segment whose latency is what clients see. Syncing the file and the
directory for each segment in turn was known to give only 200 files a second.

## How to sync

A throwaway program wrote groups of 20 KB files, synced them, renamed them and synced the directory once per group.
Files per second, two runs of 0.3 s:

| Files in a group | Serial fsync | Parallel fsync | `sync_file_range`, then parallel fsync | `syncfs` |
|---|---|---|---|---|
| 1 | 856, 755 | 870, 653 | 811, 653 | 189, 604 |
| 16 | 1,432, 1,298 | 3,016, 2,199 | 2,678, 2,124 | 3,264, 2,524 |
| 128 | 1,927, 1,506 | 4,090, 4,165 | 3,899, 3,835 | 6,747, 5,473 |

The guess was that only `syncfs` would reach the goal. It is the fastest for large groups, but parallel fsync is already
two to four times the goal. `syncfs` also waits for every other process's dirty pages on the disk, which probably explains
its 189 for a single file, and on one machine the workers write their buckets to the same disk. Starting writeback early
gains nothing for small files.

Chosen: each upload syncs its own file, and concurrent uploads share the directory sync. There is no batching timer, so
a lone upload never waits. Files above 4 MiB start writeback while they arrive; that gain was not measured separately.

## Result

`go test ./internal/store -run '^$' -bench Upload`, over TLS, with client and store in one process:

| Workload | Result |
|---|---|
| 12 MB on average, 8 uploaders, 1.1 GB in all | 1,498 to 2,028 MB/s (4 runs) |
| 18 KB, 32 uploaders | 678, 1,576 and 2,765 segments/s |
| One ledger, one uploader | 2.8 to 5.2 ms each, as the mean of 511 (4 runs) |

In the first profile of the small workload, `openat` had 53% of all CPU time. The likely cause is threads that spin on the
directory's lock in the kernel while one of them allocates an inode. A mutex around create and rename lets them sleep instead.
Three alternating runs:

| | Segments/s | System time of the process |
|---|---|---|
| Without the mutex | 1,009, 729, 2,729 | 5.8, 14.1, 4.5 s |
| With it | 1,576, 2,765, 678 | 3.8, 3.8, 5.9 s |

The effect on throughput is within the noise. The mutex stays because the slow runs cost much less CPU. Why runs differ
fourfold is not established; a suspect is that ext4 without a journal skips recently deleted inodes one by one, and each
run follows the deletion of the previous one's files.

## Restart

A manifest would be a second thing to keep consistent with the directory. Instead the file name holds the range, the ID and
the size, so a restart lists one directory. With 187,500 one-ledger segments in the page cache
(`LEDGERSYNC_BENCH_SEGMENTS=187500`, `-bench Restart`, mean of 3), the store serves after 0.66 s. Sending all
187,500 receipts, as in a catalog rebuild, and stopping again brings that to 1.85 s. A cold cache was not measured. The price is that a file deleted while
the store is stopped leaves no trace: it is repaired, but not blamed on the disk.

## The record

Publishing the watermark by rename needs two syncs and free space. A full store must still count toward the
watermark's majority, so the record is overwritten in place in alternating slots. With only two slots, a flipped bit in
the newer one would silently roll the watermark back, so each generation is written twice under the same sync.

## Timeouts

A client cannot infer progress from its own writes: megabytes wait in socket buffers, and a sync sends nothing at all. The
store therefore sends `102 Processing` every 500 ms, and the client fails only after 3 s without any sign.

## Proving uploads

A store believed the hashes that an upload of new ledgers states ([the bug](bugs/forged-new-history.md)). The rule was to prove each upload before the watermark passes if that costs at most 5% of the time to synced.

Measured with `sim run` on five cores: `mainnet-cluster.json` cut to 50,000 ledgers (3M transactions), with three stores, two replicas, four workers, `remote_level` 5 and no faults. The rows alternated, and every run had the same content digest.

| Uploads that are proven at once | Seconds to synced | Core-seconds of the stores | A live ledger is durable after, median ms |
|---|---|---|---|
| Only those with settled ledgers, as before | 39.3, 34.1, 44.0 | 25, 20, 23 | 394, 410, 303 |
| All, with their objects and index runs | 60.6, 61.1, 64.9 | 147, 145, 154 | 337, 457, 488 |
| **Also the short segments** | 35.5, 34.7, 34.1 | 21, 21, 20 | 315, 371, 422 |

A proof costs 21 µs for each copy of a transaction, so two copies cost about as much as the workers' whole replay. On 175 workers that is a projected 5,000 core-seconds for the stores' 72 cores, or 70 s in a sync of 100.
Five percent are 360 core-seconds there, or 1.5 µs a copy. Cheaper proofs were timed on one idle core, over a sixth of those segments:

| Proof | µs a transaction | What a forger could still change |
|---|---|---|
| Only the hashes of headers, sets and results, without decoding the meta | 2.4 | The meta, and so every balance; the buckets; the index |
| `Reader.Check` | 10.0 | Meta that agrees with the buckets; the index |
| Building the index run, in addition | 8.5 | Meta that agrees with the buckets |

Even the first is a projected 9% of all CPU time of the run above, and 8 s on the cluster's stores, which are 95% busy in the middle of a sync. It was not built.

Chosen:

- **A short segment is proven at once**, and indexed by the store. At the tip, every other upload has settled ledgers, so a following node stitches no unproven ledger. The latency did not change measurably, in 6 to 12 ledgers a run.
  This proof takes no slot and reads no object or other segment, so neither `verify` nor a large bucket delays the watermark.
- **The scrub proves each stitched segment once, with its objects**, from 30 s after the store's latest full segment. A false one is quarantined, and copied or replayed. The log `proven` spares a restart the work, and `verify` adds to it.
  It uses half of one core, so a store with 13M transactions takes a projected 5 minutes.

Not built: a budget of CPU time that proves uploads until it is spent. The bug's script would pass, since it uploads to an idle store, and a real sync would be as open as before.

## A store's CPU time in a sync

`perf` over the run above, as shares of the stores' 21 core-seconds. Its stores are mostly idle and its state is small, so the runtime's share is larger than on a cluster, and that of lookups smaller.

| Share | Work | What is left to gain |
|---|---|---|
| 17% | The runtime's scheduler and monitor thread | |
| 16% | Receiving and writing segments, 1.4 s a GB | Little: AES and the kernel are most of it, and the store's own checksums are 4% of it |
| 12% | Merging index runs | Below |
| 12% | Loading buckets, of which inflating is two thirds | [An own decoder was rejected](deflate.md) |
| 7% | The scrub, of which the index is a third | The index's part is decoding, below |
| 6% | Deriving buckets from meta | |
| 4% | Encoding buckets | Little: MinLZ's assembly and AES are two thirds, and the store's own copies are 5% of it |

Wrong guess: that stores build index runs. Workers upload them, so the builder's time is the workers'.

### Merging by key

A transaction has 6.5 entries, and a key about two, so a merge now moves each key's ledgers together. Blocks are decoded into columns, the loser tree orders keys, and the bit fields of a block
lie in a padded buffer, so that no read or write of one branches. The bytes of a merged file are the same.

The runs of 112 segments of that chain, on one core of a machine with a load above 100. The versions alternated.

| | Before | After |
|---|---|---|
| Merging 32 uploaded runs, ns an entry | 64, 68, 73 | 38, 44, 41 |
| Merging 16 files, ns an entry | 65, 70, 70 | 47, 38, 38 |
| The scrub of those files, ns an entry | 19, 15, 19 | 8.2, 9.0, 8.7 |
| `BenchmarkIndex`, a transaction's lookup, µs | 20, 22, 15 | 17, 18, 14 |
| The same, the newest change of an account | 73, 83, 66 | 63, 65, 61 |

The columns and the bit fields were not measured apart. The scrub's row shows the decoder alone.

Failed: a tree loop without the test for suffixes, chosen by the kind of the new head. It was no faster, and it was wrong, since the winner's kind can change on the way up. `TestMergeWritesTheRunOfTheOwnedEntries` finds that.
The guess for the whole was 25 ns. The tree and the unpredictable length of a group still take a third of the time.

### Building a run

The builder is a tenth of a worker's CPU time. It became slower than at c11488c6 because it now hashes each envelope to find its result. The replay engine has paired them already, so the writer passes on `Trace.ApplyIndexes`, as it does for the encoder.

Milliseconds for the recorded public ledgers of `BenchmarkBuildRecordedRun`, as the best iteration of 1.5 s, since means varied by 30% on the loaded machine. The versions alternated.

| Protocol | c11488c6 | With hashing | With the engine's pairs |
|---|---|---|---|
| 19 | 12.2, 12.7, 13.7 | 15.1, 15.1, 16.1 | 12.6, 12.7, 12.4 |
| 22 | 1.78, 1.84, 1.85 | 2.13, 2.25, 2.18 | 1.78, 1.82, 1.80 |
| 26 | 12.6, 16.5, 13.7 | 14.8, 15.1, 15.4 | 12.2, 12.4, 12.9 |

Ledgers that come from a lake have no trace, so both the builder and the encoder still hash them. That is a projected 0.7% of the workers' time. To share one result, the scan of a batch would have to wait for its blocks; that was not built.

Failed: reusing the decoder's memory in `BuildIndexRun`, with which a store rebuilds a run. It took 8.5, 9.1 and 7.2 µs a transaction, against 7.5, 8.3 and 8.2.

### Both changes in a sync

The run above under `perf`, alternated. The later build also has the other changes of that hour, so only the last two columns belong to these two.

| Build | Seconds to synced | Core-seconds of the stores | Of those, merges | The builder's share of the workers |
|---|---|---|---|---|
| Before | 43.3, 36.5, 37.4 | 25.6, 22.1, 20.7 | 2.67, 2.54, 2.53 | 10.1, 10.4, 10.4% |
| After | 41.1, 37.9, 38.2 | 23.9, 20.8, 23.9 | 1.76, 1.78, 1.66 | 9.7, 9.7, 9.6% |

That is 4% of the stores' time and 0.6% of the workers', and the time to synced does not show it. The scrub of segments also runs during a sync, for about 1.4% of a core on each store, and reads them into the page cache.
It was left on, since a sync of the public network lasts hours.
