# The order of the first loads, and shared offers

## Problem

On 175 workers and 16 stores, half of the workers [closed no ledger for 19 to 27 s](where-the-time-goes.md). The first lease is out after 1 to 2 s, since a trusted-hashes file with every checkpoint needs no walk. The rest is the stores' loads.

These are the snaps of `mainnet-cluster.json`, projected from that chain at a sixteenth of its ledgers and a sixtieth of its transactions:

| Level | Buckets | GB | GB of gzip | Needed to start |
|---|---|---|---|---|
| 6 | 147 | 22 | 7.5 | Nearly all, since a first chunk has about 4,400 ledgers and a snap 8,192 |
| 7 | 37 | 13 | 4.9 | All |
| 8 and 9 | 11 | 9 | 3.5 | None: their inputs can answer |

A store's link takes about 150 MB/s, so the needed 12.4 GB take 5.2 s if they are spread evenly and nothing else runs. The stores' cores would take about 3.5 s. Four things made it longer:

- A load's priority was its number of waiters. That is highest for levels 8 and 9, which every chunk asks for and none needs.
- A load gave up its slot after 10 ms without data. On a full link all loads therefore ran at once, and all ended late.
- A snap of level 7 was merged from inputs on four other stores. It waited for the slowest of those, and then took 1.7 times its own bytes over the link.
- A chunk needs about 18 buckets, so nearly every chunk waits for the busiest or slowest store.

## Options

The real `bucketcache` ran in virtual time, with the buckets above at random stores. A link had 150 MB/s, a load at most 300 MB/s of content, and one store half of both. Objects were copied to each store's partner.
Lookups, uploads and the mirrors' faults were left out, and the old code's 12 s are about half of what was measured. Cells are emulated seconds until a chunk's buckets can answer, as means of six placements.

| | 175 chunks, 16 stores: mean; last | GB from mirrors | 512 chunks, 48 stores, 2.5 times the state | GB from mirrors |
|---|---|---|---|---|
| Before | 12.1; 18.5 | 9.8 | 13.3; 21.0 | 21.6 |
| Needed loads first, oldest first, four at a time | 9.5; 16.4 | 10.3 | 12.5; 20.0 | 22.0 |
| That, and no merge for which a worker waits | 7.1; 12.9 | 13.5 | 8.9; 14.3 | 33.5 |
| **That order, and a merge's inputs on its own store** | 6.7; 12.4 | 10.1 | 10.8; 18.4 | 23.5 |
| The same without races | 8.1; 17.0 | 8.3 | 12.3; 22.6 | 20.6 |
| The same, with races after 0.5 s instead of 2 | 6.6; 11.8 | 9.7 | 10.7; 17.9 | 23.2 |
| The same, with stores in rotation instead of by hash | 5.4; 12.3 | 10.3 | 10.3; 14.3 | 21.6 |

The third row was on the main branch for a few commits. It is 2 s faster on the larger chain, but costs 10 GB from the mirrors, and as much on the stores' links, which also limit the rest of the sync.
Rotation was not built, since adding a store would move every bucket. Two loads at a time instead of four gained up to 1.4 s, but leave a link idle whenever one source pauses.

The guess that the order alone would halve the wait was wrong. It holds for one queue, but a chunk waits for the longest of 16.

A queued load sends no request, so the partner's [race](served-buckets.md#a-slow-store) costs nothing until it has a free slot. It takes the queue from its end. A merge yields to no other load once it has begun, because its sources end a download that is not read.

## A slow link

A store behind a link of 40 Mbit/s needed 47 s for a bucket that its partner loads in 3 s (emulated with `tc`). It was never raced, since it looked like a slow mirror. A trial race after some seconds would find that out,
but costs mirror bytes whenever the mirrors are the limit. Instead the store asks its partner how fast that has downloaded recently, and races if that was four times its own rate. Only a unit test covers this.

## Offers

A chunk that executes asked each of its buckets for all offers: 12 buckets, or up to 40 while those of levels 8 and 9 load. An old bucket's store thus sent them to nearly every worker, which does not scale with the stores.
For 512 workers that is about 1 GB from each old bucket, or 12 s on the busiest store (projected).

| Option | Verdict |
|---|---|
| Each bucket's store merges its offers with the next older store's result | One small reply for each chunk, but a chain of up to 40 steps |
| Other stores relay the replies | It spreads the bytes, and removes none |
| **The store of the newest level 7 snap merges the answers of that and all older buckets** | One more step. The 7 to 15 chunks that start before the next such snap share it |

In a sync of the cut-down chain on 100 workers, 36 merged replies replaced 369, and all lookups' replies fell from 310 to 291 MB. Offers are 25 MB of those now (measured, one run each).
A long chunk has no neighbors to share with, and asks each bucket itself.

## On 175 workers

One run for each row, on separate machines. The host took 3 to 5 of the 8 cores of several mirror machines in the first two, and each holds an eighth of the files of every mirror.

| Run | Half; 90% of the workers closed a ledger | Last snap of level 7 | GB from mirrors |
|---|---|---|---|
| Public, with the changes above, and cold mirrors | 48.5; 59 s | 53 s | 57.1 |
| The same, with warm mirrors | 22.5; 42.5 s | 30 s | 52.8 |
| Mainnet, with the two changes below | 19; 32.5 s | 17 s | 52.5, and 29.1 from a lake without faults |

So the emulation's gain was not measured: the earlier runs had 27 and 34 s, and 19 and 30 s. It had left out the mirrors, which were the limit. In the second run they sent 1.8 GB/s for the first 16 s, and the stores got
under a third of that. The rest went to the workers' own levels and their prepared input.

Most loads had ended after 10 to 17 s. A few took 20 to 40 s, and every later chunk waited for those. In the first run, 17 of the 20 slowest were files of the slowest mirror machine. A full mirror divides its bandwidth by connection,
and a stripe's window shrinks to one or two pieces when they arrive slowly. A load for which a worker waits then kept 24 pieces in flight, which [overloaded a slow mirror](overloaded-mirrors.md), and a worker prepares its input over two connections instead of four.
In the third run the stores received 67 MB/s each in the first 10 s, instead of 35. Its chain and its mirror machines were others, so that is no comparison.

A store also forgot a lost race after a minute, and loaded the bucket again while a late split waited 4 s for it. It now refers to the winner for 15 minutes.

In the third run, the chunks above ledger 1.83M still waited until 29 s. The guess of a scanned bucket of level 8 or 9 was wrong; see [below](#partners-that-swap-their-buckets). The offers of a first start took 1 to 3 s. Of 319 misses, 301 were config settings, about two for each start from protocol 20.
Its workers then waited for the lake for a quarter of the time, and were split 231 times, which cost mirror bytes. That lake had one front machine, which served about 5,000 requests a second; the cause was not proven.

## The owners of offers

After its buckets had loaded, a worker of the public chain needed 2 to 3 s more at the median, and up to 13 s. A split's load took 5 s. For 3 to 5 s of that its core was idle, while it sent 10 to 25 MB of queries:
about 200,000 keys (estimated) to each of 12 to 25 buckets. They were the owners of the best 1,024 offers of each market. That chain has 1,000 dormant markets, where a trade is too small to pass the 11th offer.

| Option | Verdict |
|---|---|
| Only the markets that the next transactions name | Failed path payments name most of them. The order book also belongs to another goroutine than the prefetch |
| A smaller fixed depth | A busy market would cost a round trip in each chunk, and a deep trade one for each offer |
| **Down to the 16th offer that the worker's own levels lack, and 1,024 more when a trade passes it** | Chosen. The top of a busy market has changed recently, so it does not count |

In the next run of the public chain, the median time after the offers fell from 2.1 and 3.2 s to 0.7, and that of a split's load from 4.7 and 5.1 s to 2.5 (measured, two runs before and one after).

## Partners that swap their buckets

A worker left a store once its lookups had waited there as long as a load takes, which is 0.7 s for a snap of level 6. Those large queries passed that on every busy store. Two partners then loaded
nearly all of each other's buckets, as urgent loads, and one's merge of level 7 took 14 s instead of 2. A worker now moves only to a store where its recent lookups have waited under half as long, and that load is in the background.

## Buckets that moved with the replica groups

One run of the mainnet chain had a tail of 20 s. A store's disk was blocked for 25 s, and another's briefly, so the leader planned the replica groups again several times. Each plan ranked other stores first for many buckets.
The last splits then had three stores load a scanned bucket of 2.8 GB, for 16 to 22 s each, while the store that had it was still connected.

| Option | Verdict |
|---|---|
| Rank buckets by a list of stores that never changes | A new store would never get one |
| Ask every store before each load | About 50,000 requests at the start of a sync |
| **Ask the stores that ranked first or second in the worker's earlier lists** | Chosen. It costs nothing while the ranking holds |

A bucket that only the blocked store had was needed too, and took 27 s to merge elsewhere. That cost remains whenever such a store does not answer.

## Not built

| Option | Why not |
|---|---|
| Loading one bucket by key range on several stores | Only the whole has a hash, and a mirror's gzip cannot be entered in the middle. No chunk waits for a bucket above 0.7 GB, unless its eviction scan is in one |
| Letting snaps of level 6 answer for those of level 7 | Each key would go to up to 147 buckets |
| Neighbors that share their own levels | Chunks of 4,400 ledgers have no bucket of those in common: 11.5 GB of 11.5 were distinct (projected from a run's leases) |
| Starts where the own levels are smallest | That is once in 8,192 ledgers, which is two chunks |
| Input that waits for the stores' loads | It is the only work that the waiting workers have |
| Fewer distinct starts | Every snap of level 6 is needed as long as chunks are shorter than 32,768 ledgers |
| More copies of a hot bucket | A lookup costs a store 4 bytes and 0.2 µs for each key. For 512 workers that is about one core for a bucket that all of them ask (projected) |
