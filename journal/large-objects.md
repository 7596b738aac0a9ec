# Large objects and slow stores

## Problem

On 175 workers replay ended after 70 s, and the sync after 104 s ([where-the-time-goes.md](where-the-time-goes.md)). One store had half its cores. The largest bucket, of 3.2 GB, was loaded after 44 s,
and its copy to that store took another 53 to 66 s. With 2.5 times the state that bucket has about 8 GB.

## Options

These bounds are projected from that run, in seconds for each gigabyte of the bucket: 3.4 for a load on an idle store and 10 on a busy one, 1.7 to encode, about 4 to copy to a healthy store and 17 to the slow one.
The first load can start after about 8 s.

| Option | 3.2 GB | 8 GB | Verdict |
|---|---|---|---|
| As it was: load, then encode and copy | 94 | 224 | |
| Start earlier | The same | The same | The chunk of that bucket was in the first wave, and its preparation reaches 8,192 ledgers ahead |
| The copy does not hold back the encoder | The same | The same | It frees the first store, but the segment needs both |
| Encode and copy during the load | 62 | 144 | The slow store still sets the time |
| Replace a slow receiver | 53 | 120 | |
| **Both** | **19 to 40** | **35 to 88** | Built. What remains is the load |
| Pieces on several groups | 19 to 40 | 35 to 88 | No better: only the whole has a hash, so one store still reads it all in order. It would change the format, backups, clones and repairs |
| Derive the last `curr` of level 9 too | | | It removes this chain's largest object, but level 10 must still be stored, and each catchup from `/archive/` would wait for a merge |
| Always send to one more store | | | Half as many bytes again, and most segments would end outside their group |

## The pipeline

The encoder follows the cache's file while the load writes it, and each copy follows the object's file. A tee in the load was simpler, but a lookup often starts the load first,
and the encoder would then run at the load's priority while chunks wait. The follower compares its own checksum with the load's, and an object gets its trailer only after the hash has matched.

Routes of objects no longer load anything. The worker's query does, with its retries and races. The stream of a copy has frames, so that a load that waits for a mirror is not a stall.

A copy is raced when it needs over 8 s for what its source has. The worker decides, since it knows the zones and uploads the segment. The same code races the objects that a worker or a clone uploads.
With 16 equally slow stores, a copy of 200 s tries at most six rivals for 2 s each (modelled in a test).

## Three more losses at a slow store

| Loss | How it was found | Change |
|---|---|---|
| Each worker kept one segment in the slow store's credit queue. With 175 workers and 14 MB that is 2.4 GB, or 40 s at its rate | On paper. It fits the third of the workers that held a finished segment, which 30 objects cannot explain | A worker asks a group for the mean age of its unfinished uploads, and above 0.5 s takes the best of three. A large object that is being written counts as 1 s for each 500 MB |
| Once no lease was left, the leader started 24 moves to the store that was furthest below its share: the slow one, whose last replicas the watermark awaited | The emulation took 59 s once, instead of 28 | No move starts until those replicas exist |
| The segment's writer waited for the load, only for the size in the object's row, and so stopped the chunk | From the code | It continues once a store has begun the object. Not timed |

Refusing an upload at a store with a long queue was rejected: by then its partner has received the segment, and the pair that results is no group.

## Ingest

A profile of four stores gave about 1 core-second for each gigabyte of uploads (measured, one run). That projects to a tenth of the stores' 1,805 core-seconds, so ingest itself has little CPU time to give.
But it yielded the core before each read, and a read gives one TLS record of 16 KiB. Beside loads, which run a millisecond at a time, uploads therefore crawled.
`BenchmarkUpload/large` on three shared cores, two alternating runs, measured:

| MB/s | Alone | Beside three pipelines that hash 1 MiB at a time |
|---|---|---|
| A yield for each read | 396, 542 | 71, 67 |
| **For each 256 KiB** | 341, 514 | 173, 186 |

Its effect on the latency of queries was not measured. Objects were also written in uncached blocks of 256 KiB, one at a time, which a disk latency of 5 ms would limit to 50 MB/s.
They are now written in blocks of 2 MiB behind the transfer. That this limited the slow store is a guess.

## Emulation

One machine with a load average of 50 to 150, four stores in two groups, and four workers. The chain has 28,000 ledgers, 1.1M transactions and 3M accounts, and its largest bucket 230 MB.
One store was in a network namespace, behind a link that `tc` limited to 40 Mbit/s inbound. Without that limit the sync took 10 to 16 s. Cells are seconds to synced. The builds were not alternated throughout, and later ones have other changes too.

| Build | The slow store receives the copy | It loads the bucket |
|---|---|---|
| 05f20375 | 81, 55, 114 | 94, 74 |
| The pipeline and the race | 55 | |
| And the backlog | 28, 59 | 38 |
| And no moves at the end | 17, 31, 42 | 50, 46, 59 |
| And the release of a lost copy, the writer that does not wait, and a race of loads over a slow link | **21, 14, 17** | **29, 29, 35** |

In the right column, a load over a slow link looked like one from a slow mirror, and until the last row was usually not raced.
One checked run on that chain killed two stores and two workers and paused a store, with slow and faulty mirrors. It found no violation. No clone was run with a slow store.

## On 175 workers

One run of commit ee3050f5, measured. The object of 3.2 GB was on both its stores after 31 s, and each of the four largest within 0.2 s of its load. Workers waited for uploads for under 1% of their time, against 9% before.
No rival won a race, so that path has run only in the emulation. The sync still took 103 s, because other loads waited for the mirrors and half of the workers closed their first ledger only after 48 s.

## Wrong guesses

- **That the copy which loses a race should finish,** since the leader moves the segment to that store anyway. The move started beside it, and both took the slow link. The worker now releases it.
- **That the age of the oldest waiting upload is the backlog.** A slow store also has all its credit in use, and with few workers no queue at all.
- The first write-behind counted buffered bytes as written, so two objects could be admitted to the space of one. A test of the reservations found it.

## Not built

A move or repair by the leader is not raced. Neither is an encoder that is slow after its load has ended.
