# Where the time goes

## The question

On one machine the workers, the stores and the mirrors share cores, one disk and a loopback link, so it cannot show what 175 workers wait for. Three things need separate machines:
how much of a worker's time is spent waiting for the stores' first loads, for lookups and for uploads; whether the stores' links or cores limit the steady state; and what the last workers are doing.

## Method

175 one-core workers, 16 four-core stores, three coordinators and eight machines that each serve an eighth of six faulty mirrors. Nine workers were killed after 20, 35 and 50 s, and six of them restarted.
`sim check` sent 500 queries a second. The chains are `public-cluster.json` with seed 7741 and `mainnet-cluster.json` with seed 8852, of 120M transactions each. All figures are measured.
The target of 512 workers has not been run.

`bench/timeline` sampled each machine's kernel counters and its process's metrics twice a second. A worker's idle time goes to the stage that its chunk was in: the start snapshot, the input, the engine
(which idles only for lookups), or the output. "Overhead" is the tunnels that carry the traffic, interrupts and the sampler, so it includes sending. "Stolen" is time that the host gave to other tenants.

The **limit** is the busy time of the busiest role, stolen time and overhead included, spread evenly over its cores. It is what these machines need for the work that this code does. Without the
overhead and the stolen time, the workers' own CPU time would take 41 s and 47 s. Neither counts work that better code could avoid.

One store, `s20`, lost about 45% of its cores to the host in every run that was examined. It was kept on purpose. Traffic was slower than on a real network, and processors differed by up to a factor of two.

## The table

| | Public, before the speed work | Public, d83c4f56 | Public, ad0d03ff | Mainnet, d83c4f56 |
|---|---|---|---|---|
| Seconds to synced | Over 135 | **103.7** | 137.5 | **125.4** |
| Limit: workers; stores | 66; 63 | **57**; 57 | 60; 75 | 67; **71** |
| Time over the limit | Over 2.0 | 1.8 | 1.8 | 1.8 |
| First ledger closed: half; 90%; last worker | 32; 36; 47 | 27; 34; 37 | 25; 35; 77 | 19; 30; 61 |
| Last upload: half; 90%; last worker | 84; 97; unfinished | 73; 91; 104 | 96; 109; 138 | 92; 122; 125 |
| 99% of its bytes: half; 90%; last store | Unfinished | 70; 99; 99 | 97; 121; 121 | 92; 116; 125 |
| Tail, from 90% of the workers to synced | Over 38 | 13 | 29 | 4 |
| Workers up to the 90%: computing | 48% | 45% | 37% | 39% |
| Overhead; stolen; disk | 9%; 6%; 0 | 10%; 6%; 0 | 10%; 6%; 0 | 10%; 6%; 0 |
| Waiting for a snapshot; input; lookups | 27%; 0; 0 | 9%; 0; 4% | 48% with the next row | 7%; 4%; 6% |
| Waiting for uploads; without work | 5%; 6% | 9%; 17% | | 8%; 20% |
| Stores: computing; overhead; stolen; disk; idle | 28; 16; 9; 1; 46% | 29; 18; 10; 1; 42% | 31; 21; 8; 1; 39% | 31; 18; 8; 1; 42% |
| Core-seconds of workers; stores | 8,546; 2,116 by 130 s | 7,232; 1,805 | 7,102; 2,438 | 8,291; 2,481 |
| GB from mirrors; lakes | 48 or more | 51.6 | 54.3 | 48.3; 33.8 |
| GB of segments, objects and index, both copies | | 117 | 182 | 135 |
| Data queries: median; slowest 1%, ms | | 110; 885 | 35; 470 | 145; 1,006 |
| Why the last were last | Chunks waited 125 s for one bucket that `s20` loaded | They waited for the largest object's copy on `s20` | Not examined; its earlier run stalled at the ledger of `s20`'s bucket | As on the public chain |

The first column already has format 3 and replica groups. The tail's row understates the loss: replay ended after about 70 s and 96 s, and the last 30 s of each run had nearly no work.
In those seconds a third of the workers held a finished segment that waited for an object.

## Every run

| Chain | Code | Result |
|---|---|---|
| Public | 16014301, before the speed work | 95% after 88 s, and unfinished after 135 s |
| Public | ad0d03ff | Unfinished after 135 s; 137.5 s in the second run |
| Public | f109802a | 100.4 s. Queries: median 28 ms, slowest 1% 1,595 ms |
| Public | d83c4f56 | 103.7 s |
| Mainnet | f109802a | 45% after 145 s. Workers waited for lookups 67% of the time ([contract-lookups.md](contract-lookups.md)), and the first cut gave nearly all of them the contract era |
| Mainnet | ad0d03ff | 21% after 269 s, by its own estimate. The second run was at ledger 1,845,247 after 610 s, with 58.9 GB from mirrors and 32.5 GB from lakes. Its workers had received 679 GB, mostly whole snapshots |
| Mainnet | d83c4f56 | 125.4, 158.6 and 131.8 s |

In the run of 158.6 s, one mirror machine lost 5 of its 8 cores for the first 50 s. It holds an eighth of the files of every mirror, so no chunk could avoid it. That is the likely cause, and a fault of the test's layout.
A file update of the test machines overlapped the end of ad0d03ff's second mainnet run.

All finished public runs have the digest `427154d9`, ad0d03ff's included. The three mainnet runs have `f22d6fa0`, and at ledger 1,845,247 one of them was compared with ad0d03ff: both have `4e265870`.
Every ledger from protocol 20 was `proven_meta`. Only the run of 158.6 s lasted until `sim check` had compared the replies with the archive; it found no violation.
These are too few runs for a ratio: the versions were not alternated three times.

## What stands in the way

| Loss | Measurement | What would remove it |
|---|---|---|
| One object on one slow store | The object of 3.2 GB took 53 and 66 s to copy to `s20`, and its producer ran in step with the copy. The other stores were 70% idle meanwhile | Start known objects at once, do not let a copy hold back its producer, and let a segment's group avoid a slow store, or cut an object into pieces on several stores |
| The first loads | Half of the workers close no ledger for 19 to 27 s. They verify signatures for part of that time | Split a bucket's load by key range over the stores |
| The workers' own CPU time | 60 and 69 µs a transaction | The engine does not yet pass its changes to the codec and the index ([one-pass.md](one-pass.md)) |
| Queries during the sync | The slowest 1% take twice as long as in ad0d03ff, against a goal of 100 ms. The median varied from 28 to 145 ms between runs | Not examined. A sixteenth of the requests go to `s20`, and the client shares a machine with mirrors |
| Mirror bytes | 48.3 GB against at least 58.9, so at most 0.82 times; the goal is 0.65. The lake has 28 GB, and 33.8 were fetched | Not examined |

## Wrong guesses

- **That smaller segments would shorten the sync by themselves.** Uploads fell from 189 to 115 GB, and the time did not change, because one store's bucket set it in both versions.
- **That a chain of 2M transactions tests lookups.** It fell back to whole snapshots, and hid a search that was linear in a seller's offers. Only the large chain showed it.
- **That fees measure work.** From protocol 20 they overstate it 90-fold.

## The second set of runs

Three questions needed separate machines again: whether the changes to large objects and first loads reach 0.65 times the release's time when the versions alternate three times;
what the slowest queries wait for when stores have their own cores and links; and what the closer of a sharded chain waits for with 20M accounts.

The layout was the same, with seeds 90311 (public) and 90412 (mainnet), and `sim check` on a machine of its own. The mainnet mirrors had four cores instead of eight, which was a mistake: the host took two of them at times.
Every figure is measured. The machines differ from those above, so only runs of this set compare with each other. The closer could not be profiled, since the generator has no admin port; it took 56 minutes with the old code.

| | Public, 1c3866d4 | Public, ad0d03ff | Mainnet, 1c3866d4 |
|---|---|---|---|
| Seconds to synced | 89.2; **64.4**; 70.2 | 101.0; 98.2; 119.8 | 98.5 |
| Limit: workers | 63; 55; 57 | 65; 66; 71 | 72 |
| Limit: stores | 55; 43; 51 | 72; 68; 84 | 67 |
| Time over the limit | 1.42; 1.17; 1.23 | 1.41; 1.44; 1.43 | 1.37 |
| Half of the workers had closed a ledger | 37.5; 14.0; 18.5 | 28.5; 22.5; 24.5 | 18.5 |
| Tail, from 90% of the workers to synced | 4.7; 3.4; 2.2 | 4.5; 2.7; 4.3 | 5.5 |
| Workers up to the 90%: computing | 53; 69; 64% | 46; 47; 41% | 53% |
| Overhead and stolen | 20; 19; 19% | 20; 20; 19% | 22% |
| Waiting for a snapshot | 20; 5; 9% | Not reported | 9% |
| Waiting for input, lookups and uploads | 1; 1; 2% | Not reported | 9% |
| Without work | 5; 6; 6% | 33; 32; 40%, with the two rows above | 7% |
| Data queries: median, ms | 26; 34; 55 | 65; 75; 64 | 38 |
| Slowest 1%, ms | 323; 381; 376 | 684; 368; 489 | 370 |

The median is 0.69 times the release's, against a goal of 0.65, and 1.23 times its limit. The tail of 30 s is gone. What remains above the limit is the start, and it varies with the slowest mirror machine:
a start needs about 3 GB from each of the eight, and no mirror can stand in for another on the same machine. A layout with each mirror's files on other machines would be fairer, and needs twice the disks.

### Every run of this set

| Chain | Code | Seconds | Note |
|---|---|---|---|
| Public | ee3050f5 | 103.1; 84.9 | [Large objects](large-objects.md), the upload credit and [the load queue](first-loads.md). The first had cold mirror disks. Queries: slowest 1% 198 and 278 ms |
| Public | ad0d03ff | 104.5 | |
| Public | 24f4e9d8 | Unfinished at 99 | 24 pieces in flight for each load, and each was hedged: [a mirror machine collapsed](overloaded-mirrors.md) |
| Public | 594b8d7f | 73.5 | The same defect, with calm mirror machines |
| Public | 1bca6ffb | 94.9 | The first of the fixes |
| Public | 1afeaba5, alternating with ad0d03ff | 76.6; 85.6 against 109.0; 96.6 | Hedges back off, and starts skip dormant offers |
| Mainnet | 24f4e9d8 | Stitched at 103 | One lake without faults. The live network had run out of memory, so there were no queries |
| Mainnet | 594b8d7f; 1bca6ffb | Unfinished at 133; 128 | The collapse again. The live network was misconfigured in both |
| Mainnet | 1afeaba5 | 108.5 | A tail of 20 s: a store's disk blocked, and late splits loaded its buckets elsewhere |
| Mainnet | 1c3866d4 | 134.6 | The leader and a store were killed at 45 s. The start was slow before that: workers waited for snapshots for two thirds of the time from 10 to 40 s. The reply check was stopped at 96% |
| Mainnet | a8ba247e | 97.1 | The same kills. A new leader led 0.1 s later. The reply check found no violation. The slowest 1% were 247 ms in that second, and 4.8 s when the store returned, which was not examined |

All finished public runs have the digest `b000eb84`, the release's included, and the finished mainnet runs `60cd9d40`. The release did not run this mainnet chain.

### Wrong guesses of this set

- **That the waiting segments waited for the large object.** By the code, each worker had one segment in the slow store's queue for credit.
- **That more pieces in flight give a store's load its share of a mirror.** With hedging they overloaded it. The collapse showed in three of six runs with that code or its first fix, so one good run proves little.
- **That the live network fits beside a mirror.** It needs about 15 GB for 120M transactions. With `--bucket-directory`, half of that is in files.

### Before the run on 512 workers

Give the mirror machines eight cores, and replace those that lose much time to their host before the chain is generated. Give the live network a machine of its own, with `--bucket-directory`.
Its `--data` needs the manifest, the archive's root state file and the lake's `.config.json`. Allow the reply check at least 150 s after the sync. [The model's entry](model.md) has the prediction and the disks' needs.

## The run on 512 workers

The question, written before the machines were started: do 512 workers, 48 stores in three zones and a page cache of half the bucket cache keep the time of a sync flat at 2.5 times the transactions,
and what does the loss of a zone halfway add? One machine cannot hold that chain, and 175 workers have 2.9 times fewer connections and chunks. [The model's prediction](model.md) is 84 and 111 s.

### Method

The chain is `mainnet-large.json` with seed 51277. One closer and 25 shards, of eight cores each, generated it in 72.6 minutes, where 58 were projected. The closer used 4.3 core-hours and each shard about 0.3.
Its rate halved in the last third, as its buckets moved to files.

A cluster of 590 machines was refused, since no more than 500 were available. So 256 two-core machines each ran two workers, pinned to one core each, with the 2,000 MiB that a one-core machine's worker takes by default.
Such a pair shares a link, and can run its tunnels on either core, which slightly favors it over two machines. The sampler read one worker of each pair, so the workers' core-seconds are twice its sum.
There were 48 four-core stores, three coordinators, a client and a live network. A process on each store's machine held anonymous memory, so that the page cache stayed at half of the bucket cache, and at 1.2 GB or more.
In the last run its peak was 0.93 to 1.21 times that target. Each machine sent a packet to its peers every 10 s, because the tunnels delay the first packet after a pause. Nine workers were killed after 30, 60 and 90 s.

### Every run

| | Code | Fault or condition | Seconds | Half of the workers had closed a ledger; 90% had finished | Limit | Lookup waits | What came last |
|---|---|---|---|---|---|---|---|
| 1 | cb9ad2f8 | | 199.9 | 38; 124 | 77 | 30% | One segment, for 70 s; see below |
| 2 | cb9ad2f8 | A zone killed at 60 s | 242.1 | 37; not recorded | 104 by 209 s | 31% | Nothing stood out; the surviving workers waited for lookups for half of their time |
| 3 | ccceecf2 | 31 machines started late | 164.9 | 44; 129 | 73 | 20% | The segment at ledger 1,774,848, for 25 s. Not examined: its worker was not the sampled one |
| 4 | ccceecf2 | No limit on the page cache | 125.3 | 45; 106 | 63 | 10% | The segment at ledger 1,966,080, for 15 s after its replay |
| 5 | ccceecf2 | A zone frozen at 60 s | 295.0 | Not recorded | | | The same segment, for 80 s |
| 6 | 5bea5c3d | | 121.5 | 45; 111 | 59 | 22% | |

All gave the digest `bceeb913` at ledger 1,999,999. The release did not run this chain, and the base of 99 s is from the second set, on other machines. The runs differ in code, so they are no series of three.
Ledger 1,966,080 is a multiple of 2^17, where deep levels spill. The likely wait is for that segment's object, while the stores also restored copies and answered queries.

The model predicted 84 s and 111 s, which is 31% and at least 54% below the best runs. It had the bytes and the CPU time: 195 GB from the mirrors against 169, 80 from the lakes against 90, 175 GB a replica against 172,
and 7.8 core-hours against 7.5. It spreads lookups evenly over the stores, and that is its error.

### A canceled round of lookups

In run 1 one worker made 13,528 lookups of one key each, at 6.8 ms each. The other sampled workers made at most four. Its chunk had been split, and it then got the second part too, so it kept its session.
The end of the first lease had canceled the round for the next checkpoint, and the window took a round that had ended for one that had succeeded. This is from reading the code; it fits the two leases, the one snapshot load and the absent retry in that worker's metrics.

| Option | Result |
|---|---|
| A round returns its error, and the window repeats a failed one | Chosen. It covers both engines and every cause of failure. No sampled worker of runs 3, 4 and 6 made over three single lookups. The fault showed in only one of 256 before, so that alone proves little; the unit test has the mechanism |
| Fetch each ledger's keys again before it closes, and delete the flag that says they were fetched | Not built. It costs every ledger of a lake a second pass over its keys, and does not help execution |
| Run the rounds under the worker's context | Not built. A revoked lease would keep loading the stores |

The first guess was that the limit on the page cache had made a store slow. The worker's own counters refuted it.

### What remains

Seven stores had under 10% idle time, while the mean store was 47% idle. A profile of those seven, during run 2:

| Share of the process's CPU time | Work |
|---|---|
| 40% | Lookups. Of that, 25 points ask the kernel which pages are cached and start the reads |
| 30% | Receiving segments, and building their index |
| 10% | Encoding objects |

A worker moves to a bucket's second store only after it alone has waited as long as a load takes, which is 10 s a GB. With large buckets that never happens within such a sync, although hundreds of workers wait at once.
Splitting a large bucket by key range over several stores would divide its load, its lookups and its object, and so also the first 45 s and the tail. That was not built. Without the limit on the page cache the lookup waits halve, and the time stays the same.

### The checker's short pages

Runs 1, 3, 4 and 5 had 19, 3, 1 and 11 replies that the checker called invalid. The 15 that were printed are all pages of `getLedgers` with seven to nine of ten ledgers, in the burst of 700 transactions a ledger. Those of run 1 were lost when its check was stopped at 93%.
The API ends a page at 16 MiB, and the checker assumed that no generated chain gets there. It now counts the page's bytes, and still refuses any other short page.
Nine of those pages were requested again. Each ended at the same ledger, with 16.2 to 18.5 MiB, and had under 16 MiB without its last ledger.

Run 6 compared its 76,000 answered requests, and the 235,008 ledgers that they refer to, with the archive, and found no violation. That took 3.4 minutes. The runs with a lost zone had no such comparison.
