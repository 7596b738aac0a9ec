# Sharing a store's cores

## Problem

With [lookups at the stores](deep-levels.md), a store's four cores were about 80% busy, and the clients' p99 rose from about 220 ms to 650 to 890 ms. At the start of a sync, twenty loads, a hundred
lookups and several compressions ran at once. The bucket for which most chunks waited got the same share as any other. Inflating was 36% of a store's first 8 s.

A store also called itself overloaded at more than four requests for each core. Requests that only waited for one load counted, so every other bucket of that store moved to a second store.

## Options

`public.json` with seed 2702 on separate machines: two four-core stores, 22 one-core workers and 125 queries a second. All figures are measured, one run each unless two are given.

| Version | Seconds to synced | p99 of data queries, ms | Verdict |
|---|---|---|---|
| 80afb86 | 64.7, 62.7 | 282, 423 | |
| 16 threads, and bulk work in a pool of its own | 64.6 | 312 | No gain alone |
| The same, with the pool's threads at a lower `nice` priority | 60.0 | 227 | Not kept |
| The same, with `SCHED_BATCH` | 57.6 | 271 | Not kept |
| Slots by priority, 12 spare threads, and moves by queue time (0fbc6bc) | 61.2 | 108 | Kept |

The two kernel variants are specific to Linux and cannot order one load before another. They were experiments and were not committed. Single runs do not separate their times from the last row's.

**The 108 ms is not comparable.** That run's clients apparently began 1 to 2 s late, and so missed the first second, in which requests wait about 1 s for the cluster to form. In seconds 2 to 8, which
all runs recorded, its p99 was 30 to 45 ms against 115 to 620 ms. No second store loaded a bucket in it.

## The design

`internal/platform/coreslot` has one slot for each core. Replies from a loaded bucket come first, then loads by the number of requests that wait for each, and then compressions. Clients and uploads take no slot.
The Go runtime polls the network only every 10 ms while all its threads are busy, so a store also raises `GOMAXPROCS` by 12, and leaves it to the kernel to run a thread that wakes.

A reply says how long it waited for a slot. A worker moves to the second store once the sum exceeds the time of a load, 10 ns a byte. A burst then causes no load, and a lasting overload costs at most twice the optimum.
This replaces the overload flag and its constant.

## Lookups in batches

Each key of a lookup costs several cache misses in a row. Commit 3021b18 touches the memory of a batch of keys first, so that the misses overlap. `BenchmarkWriteAnswer` went from 499, 552 and 647 ns a key
to 339, 198 and 214, on a loaded machine.
