# Query latency

Figures are measured on a 32-core AMD EPYC virtual machine that ran only the node and the client, unless a line says
otherwise. Latencies are in ms, for `getTransaction` / 200 transactions / 10 ledgers. The goal is a p99 of 10 / 30 / 75.

## Problem

The first benchmark ran the store and the client in one process on a busy host, and gave a p99 from 19 / 21 / 41 to
several seconds at 260 transactions a ledger. It could not tell the node from the noise. Its 2,047 ledgers mostly fitted
the cache, and it checked one substring of a reply.

## The benchmark

`sim bench` draws Zipf ranks over all transactions of the chain and scatters them by hash, so popular keys do not share
ledgers. At the target rate the replies are 1.9 GB a second, and decoding and checking them takes the client about 20 times
the node's CPU time. It therefore only hashes replies while it measures, and afterwards checks one decoded reply for each
distinct request and the hash of every other.

On an idle machine the unchanged node was close to the goal. The seconds had been the host's noise.

## Changes for one store

Dense chain, warm, two alternating runs of 5 s:

| Version | Store cores | p99 |
|---|---|---|
| Before | 8.1; 7.6 | 11.4 / 13.0 / 39.3; 9.6 / 10.9 / 31.3 |
| Vectorized base64, and located transactions kept with a cached ledger | 5.9; 5.4 | 9.4 / 11.8 / 24.4; 9.3 / 10.4 / 20.3 |

These two were timed only together. In profiles on a busy host at 1,000 requests a second, base64 fell from 1.49 to 0.31
core-seconds in 4 s, and the whole store from 8.0 to 6.0, which leaves about 0.8 for the second.

That hardly moved `getTransaction`. Its median was 1.1 ms above that of a past balance, which reads more but does not ask
the leader for the watermark. 16,383 ledgers of 260 transactions, three alternating runs of 4 s, each row adding to the last:

| Version | `getTransaction` median | p99 |
|---|---|---|
| Watermark, then lookup | 3.9; 3.0; 3.0 | 11.0; 8.4; 9.4 |
| Lookup while the leader answers | 3.1; 2.4; 2.7 | 9.3; 8.1; 9.0 |
| Four leader calls in flight, not one | 2.7; 2.3; 2.3 | 8.8; 7.3; 7.3 |

## What did not help

- **Collecting garbage less often.** Misses allocate 3 GB a second, so the collector runs 7 times a second, and it was the
  first suspect. `GOGC=400` cut the collections from 42 to 10, and gave a `getTransaction` p99 of 8.4, 28.9 and 30.5, with 2.5
  times the heap and 2 to 3 times the page faults.
- **Decompressing into a pooled buffer, and caching a ledger only at its second lookup.** On a busy host this cut
  collections from 17 to 15 and left the CPU time unchanged, because pages cause most allocation. It was not kept.

## Cold start

The p99 of a 4 s run that starts with an empty page cache was about 200 ms, and the guess was the disk. Disabling the kernel's
readahead (8 MiB on this disk) for segments cut the bytes read from 2.2 to 1.0 GB, but the `getTransaction` p99 only from 234,
200 and 205 to 181, 189 and 168. The slowest request of each half second showed why:

| Page cache | 0 to 0.5 s | To 1 s | Each later half second |
|---|---|---|---|
| Cold | 442; 472; 379 | 29; 34; 20 | 14 to 22 |
| Warm | 340; 445; 483 | 16; 33; 40 | 13 to 24 |

The stall belongs to the new process, not to the disk. In that half second every request misses the ledger cache, and the
heap grows to 1 GB through 280,000 page faults. `GOGC=400` repeated such stalls for as long as its heap grew, which points to the
faults, but this was not isolated. Readahead stays off for the halved reads.

### Isolating the stall

8,191 ledgers of 260 transactions, on tmpfs. These runs measure only the first 400 ms, on 14 cores, which the store and the
client nearly fill. One run each, p99:

| Store | Page faults | p99 |
|---|---|---|
| New | 258,000 | 213 / 276 / 354 |
| The same process again, with other keys and a new client | 19,000; 10,000 | 39 / 44 / 44; 34 / 36 / 37 |
| New, with 256 MiB of heap headroom | 318,000 | 225 / 246 / 213 |
| New, with the descriptor tables grown in advance | 245,000 | 173 / 188 / 176 |
| New, with a cache of 16 to 128 MiB, as if it grew slowly | 96,000 to 151,000 | 157 to 247 / 198 to 284 / 177 to 335 |
| New, with 1.2 GB of heap touched at start | 26,000 | 56 / 59 / 96 |

So the faults are the cause. Huge pages by `madvise` cut them to 4,000 and made the p99 three times worse: the kernel
spent 38% of the store's time clearing those pages, probably because the virtual machine's host had to supply them first.

A store that has data now touches its heap before it opens its ports. Every store has the headroom, which saves the collections
of a small heap, and grows its descriptor table in advance. On 18 cores at 3,000 requests a second, in two rounds of
which other jobs disturbed the second, the `getTransaction` p99 was 54 and 31 before, 16 and 203 with the heap and the table, and 6 and 19 with the headroom too.
The gain of the table alone is within the noise. With all three, at the full rate for 500 ms, alternating:

| Before | After |
|---|---|
| 235 / 261 / 309 | 13.2 / 12.4 / 20.6 |
| 353 / 417 / 428 | 8.2 / 8.6 / 14.9 |
| 622 / 792 / 967 | 175 / 175 / 220 |

The cores were shared, and the last pair was probably disturbed. A restart takes 1.1 core-seconds more, and 0.07 to 0.2 s longer. Peak memory
under load is 1.3 GiB, and once 1.5, instead of 1.0. This covers a store that restarts while clients wait. The runtime returns idle memory, so a
store that gets its full load at once after a long pause is expected to stall as before; that was not measured.

## Several stores

With three stores and two replicas, a store lacks a third of the ledgers. It fetched them decompressed, over the one HTTP/2
connection that also carries lookups. At 260 transactions a ledger that did not keep up: the p99 was 27 / 204 / 1,384,
184 / 748 / 3,785 and 18 / 100 / 637 in three runs with every store healthy, and past balances, which wait for all stores, had 109 to 646.
Stores now send the segment's compressed blocks. The holder also no longer decompresses and caches what another store serves.

One run afterwards, on the whole dense chain and with a store killed in the middle, gave 8.0 / 14.0 / 49.8, and 14.0 for past
balances. The three earlier runs with a kill, on the shorter chain, had given 24 to 46 / 190 to 389 / 1,173 to 2,469. The two versions were
not run alternately.

## Three coordinators

The leader then confirms its leadership with another member for each batch of `getTransaction` calls. 8,191 ledgers of 260
transactions on tmpfs, warm, alternating runs of 3 s. Cells are the median and p99 of `getTransaction`:

| Load | One coordinator | Three |
|---|---|---|
| 3,000 requests a second, 14 idle cores | 2.7 / 9.2; 2.4 / 9.6; 1.8 / 5.4 | 3.4 / 9.5; 3.1 / 8.8; 2.7 / 7.6 |
| 5,000, 18 cores that other jobs used in bursts | 2.0 / 16.8; 3.4 / 14.2; 2.1 / 7.3 | 35 / 458; 6.5 / 25.3; 3.4 / 11.6 |

On loopback, three coordinators add 0.7 to 0.9 ms to the median at the lower rate, where every goal is met. At the full rate the p99 of
`getTransaction` missed its goal in every run with three and in two with one, so that needs an idle machine to decide.

## Second round: the leader call, cold reads and account history

Two misses were open: `getTransaction` with three coordinators (11.6), and `getLedgers` on a cold store (175). Neither
reproduced on the idle machine with the whole dense chain: the old code had 8.0 to 8.7 with three coordinators, and the old way of
reading pages 28 to 36 when cold. The real miss was elsewhere: a cold store had 14 to 21 for
`getTransaction` and 19 to 36 for past balances. Segments use MinLZ by now; the earlier sections predate it.

Unless stated, these comparisons are on the idle machine and the dense chain, in three rounds of 4 or 5 s that ran the variants in a
fixed order. The client skipped its comparison with the archive to save time; the runs in docs/performance.md of commit b07d963 did not.

### The leader call

Timers on 12 shared cores split the median of 1.9 ms for a watermark into 0.7 for etcd's quorum read and 1.2 for the call to
the leader and its batching. The guess had been the quorum. net/http passes an HTTP/2 call through several goroutines on each side, and each
wake-up of an idle virtual core is slow. Medians of an empty call between two processes:

| Client | µs |
|---|---|
| HTTP/2 | 510; 408; 582 |
| HTTP/1.1 of `http.Transport` | 403; 429; 542 |
| HTTP/1.1 on the caller's goroutine (kept) | 261; 355; 404 |

With three coordinators, warm, the median of `getTransaction` went from 3.1; 3.1; 3.0 to 2.9; 2.7; 2.7, and its p99 from 8.2; 8.7; 8.0 to
8.2; 7.6; 7.8. The protocol and the quorum read are unchanged. Not built:

- A leader lease needs bounded clock drift, which [no guarantee assumes](../docs/guarantees.md).
- Reading the watermark from a majority of stores needs no call with one store, but a cut-off store cannot know that the membership grew.
- Asking the followers for their raft term directly would save at most the 0.6 ms of the quorum read, for a second implementation of a safety rule.

### Cold reads

A read from this disk takes 0.3 to 0.5 ms, so what counts is how many a request makes in sequence.

| Change | p99 of | Without | With | Kept |
|---|---|---|---|---|
| A page of ledgers is one batch, prefetched with `fadvise` | 10 ledgers | 35.8; 28.2; 31.3 | 23.3; 21.0; 23.4 | Yes |
| The store preloads filters and fences at its start (19 index files, each a read) | `getTransaction` | 19.4; 10.8; 11.8 | 17.3; 6.6; 6.5 | Yes |
| The same | Past balance | 32.1; 15.1; 15.9 | 23.3; 10.4; 8.0 | |
| A derived archive file prefetches its checkpoint | That file | 145; 160; 144 (median 57 to 58) | 136; 124; 141 (median 48 to 50) | Yes |
| Opening a segment prefetches its tables (21477a3) | `getTransaction` | 17.3; 6.6; 6.5 | 11.8; 11.0; 15.0 | No |
| No readahead for index files, before the preload | `getTransaction` | 14.8; 12.4; 17.9 | 10.9; 9.7; 18.4 | |
| The same, after the preload (f2b50b2) | `getTransaction` | 15.5; 7.1; 6.3 | 11.8; 11.0; 15.0 | No |
| No readahead for the scrub, while it runs | `getTransaction` | 16.0; 9.1; 18.2 | 21.0; 15.6; 20.5 | No |

The preload's figure is the least certain. Its "with" column is the variant without the table prefetch, which ran next. The variant with
every change (11.8; 11.0; 15.0) ran first in each round, after a warm run, and was no better than that without the preload. The order may matter, through
the host's cache or memory; that was not isolated. The final code gave 7.5; 6.2; 8.0 on a fresh machine, against 14.8; 12.4; 17.9 before the preload.
The archive prefetch costs the lookups beside it about 1 ms of p99 (5.8; 5.2; 4.8 against 7.4; 6.1; 5.9), with the same caveat.

### Account history

`--mix rest` showed it to be the slowest reply relative to its size: a page of 50 read up to 50 ledgers in sequence. It now reads up to 16 at once, as
many as the matches so far suggest. Cold, the p99 fell from 82.9; 91.8; 73.0 to 28.6; 28.6; 24.2. The median stayed at 5, and the p99 of the
lookups beside it rose from 6.0; 6.2; 5.7 to 6.9; 8.1; 6.8.

The archive's transactions file remains the slowest reply. Two thirds of its 45 ms are gzip, whose output must stay byte-identical, so it cannot be split over cores.

### Offsets instead of slices in the cache (removed)

The located transactions of cached ledgers hold a million pointers. With offsets (18ab00c, removed in b02326a) a mark phase took about 11 ms of CPU time instead
of 16, on 12 shared cores, but still lasted about 6 ms. The `getTransaction` p99 was 8.6; 6.9; 8.0 against 8.2; 7.6; 7.8.

## Events in `getTransactions`

Deriving fee and classic events for each listed transaction made a page of 200 cost 14,981 allocations and 2.1 MB (`BenchmarkRPCPage`, measured). The
encoded events now stay with the cached ledger, and the XDR is written without a copy again: 1,807 allocations and 0.23 MB for a cached page. The price is
that a ledger counts half of its meta's size more in the cache. A page of uncached ledgers still pays the derivation.
