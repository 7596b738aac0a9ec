# Loading, storing and querying deep buckets

Figures are measured on one shared 32-core machine unless labelled otherwise. It was overloaded, so compare core-seconds rather than seconds.

## Problem

A sync of `public-cluster.json` on 175 one-core workers and 16 four-core stores showed four losses. One run, on separate machines:

- Half of the workers closed their first ledger after 31.6 s.
- One store, of which the host took half, needed over 125 s for a snap of level 8. Lookups had the highest priority and filled its slots, so the load got one block in 200 ms.
- Lookups were 40% of the stores' CPU time. Workers sent 16.4 GB of them and received 24.4 GB.
- The stores received 100 to 150 MB/s each for most of the sync, which appears to be the limit of those links. Every byte of a lookup thus competes with uploads.

A lookup outside the page cache also took 129 to 175 µs, for three page faults in a row.

## What each change gains

`BenchmarkDeepBucket` has a store load 1 GB of accounts on four cores and make its object. Means of two runs. The core-seconds include the two mirrors in the process.

| Change | Measure | Before | After |
|---|---|---|---|
| Objects are MinLZ | Core-seconds for the object | 5.9 | 1.7 |
| | Its size over the gzip file's | 1.00 | 1.04 |
| One pipelined pass, with parallel inflation | Core-seconds; seconds for the load | 7.5; 6.0 | 6.3; 3.4 |
| A block index in memory | `BenchmarkWriteAnswer`, ns a key | 198 | 176 |
| The same, with the reads of a batch in flight at once | µs a key outside the page cache | 129 to 175 | 11.2 |
| No lookups of local keys | MB of requests; of replies | 80.7; 67.9 | 67.5; 35.9 |
| Short selectors, after that | The same | 67.5; 35.9 | 39.2; 40.7 |

The last two rows are one sync each of the `public-cluster.json` mix, cut to 125,000 ledgers, 700,000 accounts and 0.55 times the load, on 8 workers and 3 stores. The digests were equal, and no lookup was a miss.
The replies of the last run were larger than those of the one before. The runs cut different chunks, and the cause was not examined.
The cold figure is `BenchmarkWriteAnswerFromDisk` on a virtual disk, whose host may have cached the file. Separate slots for lookups and the race were not timed by themselves.

## Objects

| Option | Verdict |
|---|---|
| Keep the mirror's verified gzip, and make it canonical later | It costs nothing at first. But two replicas may then differ, a merged bucket has no such file, the rewrite needs its own durable state, and every reader inflates |
| Deflate while the bucket arrives | It hides the time, but not the 5.9 core-seconds |
| **MinLZ, and gzip on request** | The object still depends only on the content. Clones, merges and whole snapshots no longer inflate it, and workers that merge all levels no longer deflate it |

The price is at `/archive/`. A stored bucket of over 32 MiB now behaves as a derived one: `HEAD` has no length, and a range waits until the file is compressed. The spool for that existed already. Objects of format 2 stay gzip and are served as they are.

## The block index

A served bucket had the file of a worker's bucket: records, then 16 bytes for each, then a filter. The index followed from a second pass over the mapped file, since its offset and the filter's size need the bucket's size.
A lookup read two or three slots and three records, because the two neighbors had to prove that the file hid nothing.

A store never merges its files and never shares them, so it needs neither. It now keeps the last prefix and a checksum of each block of about 800 bytes in memory, and a filter for each 32,768 keys. All of it is built
while the bucket arrives, and a block's checksum is the whole proof. The filters also have the prefixes of trust lines, offers and data, which every bucket had to search before, and buckets of over 16M records have a filter too.
It costs about 4% of the bucket in anonymous memory (computed), against 1.3% and another 11% in the page cache.

`pread` with `RWF_NOWAIT` would detect absent pages exactly, but costs a system call for each key that is present. Instead one block in 64 is tested with `mincore`. After an absent page every block is tested, until 65,536 in a row are resident.

## A slow store

Splitting one bucket over stores does not work, since only the whole has a hash and a mirror's gzip has one history. So the second store races the first.

| Trigger | Why not |
|---|---|
| The worker, after a time for each byte | It does not know the size, and 175 workers would each poll |
| The store, whenever its load is slow | While the mirrors are the limit, every load is slow, and a second download takes bandwidth from the first |
| **The store, if the time between its reads of the source dominates** | |

The rival is cancelled unless it is twice as fast, so equally busy stores waste 2 s of work at doubling intervals. A store whose link is slow looks like a slow mirror, and is not raced.

Emulated on the same cut-down chain, with one of three stores paused for 95% of the time: three buckets of about 45 MB were ready at the second store 3 to 5 s after their loads began. The paused store needed 9 to 20 s.
A fourth of 115 MB was raced only after about 15 s, for a reason that was not found.

## Lookup bytes

Filters at the workers were rejected on paper: 2 bytes for each of 45M records are 16 GB for 175 workers, which is what the requests were. Asking the buckets in turn, newest first, would multiply a round's latency.

The replies were large because a worker asked for keys that its own levels had. Those are the busy ones, so most deep buckets sent a version, and none was read.

## On 175 workers

One run with these changes, and with others to the scheduler and the start of chunks, synced after 100.4 s. Replay ended after about 76 s, and the same store was slow again.
Workers sent 6.1 GB of lookups and received 14.4 GB, and 8 lookups were misses, against none before. Keys that share a tag with a local key can cause those.
Writing buckets to the page cache was 10% of the stores' CPU time in the first 30 s. Workers still waited for lookups for 13 to 31% of seconds 20 to 40; that cause was not found.

- The bucket of 3.2 GB was loaded after 44 s, and its object took 53 s more to reach the slow store. That copy ran at about 50 MB/s even when both stores were idle. Each side did its steps in turn; they now overlap.
- The slow store went on loading 1.5 GB for which it had lost the race. It now stops.
- A bucket that a worker moved to the second store was raced by the first, which had it. The worker took that for a failure, and had a third store load it too. Only the first request for a bucket now allows a race.
- Moving after 5 s of queue time for each gigabyte, instead of 10, was a wrong guess: a load from a peer took 7 to 12 s a gigabyte there.
- Each load inflated on all cores, which four loads at once only took from lookups and clients. The process now inflates one piece for each core.

Those five corrections were not measured on separate machines when this was written.

## Failures and wrong guesses

- Served buckets first kept their temporary file names. The simulator's flipped-cache faults then found no file and did not fire, which only the scenarios with real processes report.
- The rival first merged a bucket where it could. In the emulation above one bucket was then never relieved, probably because its inputs were on the paused store. A rival now asks the mirrors.
- Parallel inflation needs independent deflate blocks. Generated archives and ledgersync's own have them above 256 MiB, but stellar-core's files do not. There the inflater's 3.3 core-seconds a gigabyte stay on one core.

## Not built

- Encoding and copying an object while its bucket arrives. [Large objects](large-objects.md) did that later.
- Dividing a hot bucket's lookups by key range. Each store would need the whole bucket to check its hash, and workers already move to the second store under overload.
- Hedging a piece that the slowest mirror serves. With the standard mirrors, one such piece stalled each fetch of 0.5 GB for 0.8 to 1.2 s, one to three times.
