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
The Go runtime polls the network only every 10 ms while all its threads are busy, so a store also raises `GOMAXPROCS` to at least 16, and leaves it to the kernel to run a thread that wakes.

A reply says how long it waited for a slot. A worker moves to the second store once the sum exceeds the time of a load, 10 ns a byte. A burst then causes no load, and a lasting overload costs at most twice the optimum.
This replaces the overload flag and its constant.

Wrong guess: that 12 spare threads, as in 0fbc6bc, would be harmless on any machine. On 32 cores, the warm p99 of `getTransaction` was 7.3, 8.5, 7.4 and 7.4 ms with them, and 6.3, 5.6, 5.2 and 6.5 ms
in alternating runs with `GOMAXPROCS=32`. Against 3b8b471 it was 9.2 (7.6-9.8) ms instead of 7.6 (7.1-7.8), and 17.0 (10.7-18.7) ms after a store's kill. The minimum leaves a four-core store as it was measured. Sizes between those were not timed.

## Lookups in batches

Each key of a lookup costs several cache misses in a row. Commit 3021b18 touches the memory of a batch of keys first, so that the misses overlap. `BenchmarkWriteAnswer` went from 499, 552 and 647 ns a key
to 339, 198 and 214, on a loaded machine.

## On 175 workers

Commit 46bff07 against 3b8b471 on `public-cluster.json` with seed 5309, in the order of the rows. Every run had the digest `39734f65`. The commit also has [cheaper transactions](transaction-cost.md), and 80afb86 did not run on these
machines, so the own gain of the scheduling at this size is unknown.

| Version | Seconds | 10%; 50%; 90%; 95% of the work | p99 of data queries, ms |
|---|---|---|---|
| 46bff07 | 89.6 | 21; 45; 69; 77 s | 241 |
| 3b8b471 | 134.9 | 31; 69; 104; 112 s | 195 |
| 46bff07 | 86.0 | 17; 43; 67; 73 s | 225 |
| 3b8b471 | 144.6 | 29; 69; 99; 109 s | 188 |
| 3b8b471 | 135.4 | 29; 66; 97; 106 s | 166 |
| 46bff07 | 78.8 | 18; 41; 65; 69 s | 332 |

Wrong guess: that the ratio of 0.44 from seed 2701 would hold or improve. It is 0.63, because 3b8b471 took 135 s here instead of 204. The machines are the likely cause, but the seed changed too.
The stores loaded 31 to 33 GB instead of 43, and the clients' p99 fell from 650 to 890 ms.

**The priorities moved the tail instead of removing it.** The object of 3.2 GB is now ready after 59 to 73 s. But one store was 90% busy throughout. It took 47 to 52 s to load a bucket of 1.2 GB,
where another store took 10 to 12 s for as many bytes, and 27 to 33 s to compress it. That object was ready after 82, 83 and 77 s, which is 2 to 8 s before the end of each run. In the second run its second store was about 65% busy.

Not built, for lack of machines to measure it on:

- Count a load's wait for a slot as queue time, so that a bucket moves before it is loaded. Only lookups move today.
- Let the idler of a segment's two stores compress its object.
- Raise a compression's priority once an upload waits for it. While other work fills every slot, it advances by one block in 200 ms.
- Rank the transfer of a whole bucket below a lookup. They are equal, so lookups can wait behind one transfer for each core.

Since 95% of the work ends only 10 to 13 s before the sync, the first three would gain about 5 s (projected). The larger loss is still the first 30 s, in which the workers were about half idle.
