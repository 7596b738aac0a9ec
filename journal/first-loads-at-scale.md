# Deep buckets on many machines

## The question

Written before the machines were started. On 175 workers, half of them close no ledger for 32 s, and a frozen zone idles the rest for 50 s.
Which chain of loads does the median worker wait for, what is its floor, and how much of both losses do the changes remove?
One machine cannot answer it: its 70 GB of disk do not hold the chain, and its stores, mirrors and workers share 32 cores, so there the start is bound by cores and not by a chain of waits.
The smallest cluster that answers it is that of the goals: ten mirror machines, 175 workers, 18 stores and three coordinators. The workers and stores are added only once the chain is ready.

## Result

The loss of a zone costs less. A sync without that fault is **no faster**, and every goal but that for the bytes is missed. All figures are measured.

`mainnet-cluster.json` ran with seed 270110 on 175 one-core workers, 18 four-core stores and three coordinators in three zones, with nine killed workers and 500 queries a second. Cells are the median and range of three runs.
The limit is the time that the busiest role would need if its machines were never idle.

| | c11488c6 | After | Goal |
|---|---|---|---|
| Seconds to synced | 91.7 (89.2-94.6) | **93.0** (91.6-96.3), or 1.01 times | 0.78 times |
| Its limit | 70 (64-73) | 70 (70-75) | |
| Until half of the workers have closed a ledger | 17.2 (15.9-19.9) | **16.2** (15.7-16.8) | 12 |
| Until 90% have | 31.3 (28.6-36.2) | 26.3 (24.5-26.8) | |
| Until all have | 61.3 (43.0-64.8) | 38.8 (33.8-39.1) | |
| Core-seconds of the stores | 2,198 (2,129-2,200) | 1,997 (1,977-2,101) | |
| p99 of data queries, ms | 508 (177-543) | **467** (462-472) | 100 |
| GB from mirrors | 47.2 (45.9-47.3) | 43.0 (42.9-45.0) | No more |
| GB from lakes | 30.8 (30.7-31.0) | 31.1 (30.9-31.1) | No more |
| **With the leader's zone frozen at 43 s:** seconds to synced | 164.7 (146.2-169.3) | **138.2** (137.3-139.1), or 0.84 times | 0.7 times |
| Its limit | 128 (118-131) | 104 (101-105) | |
| Until 90% of the workers had finished | 157 (142-159) | 118 (117-119) | |
| Core-seconds of the stores | 3,481 (3,265-3,675) | 2,926 (2,729-2,976) | |
| Other stores from 5 s after the freeze: failed queries | 0 and 135; one run not recorded | 0, 0 and 0 | None |
| Their p99, ms | 1,319 and 2,980 | **520 and 1,519**; one run not recorded | 500 |
| Their slowest, ms | 5,329 and 8,566 | 3,125 and 5,049; 3,300 at most in the third | |
| GB from mirrors | 55.4 (51.6-62.0) | 48.9 (47.4-49.7) | |

The release was faster here than in the review that set the goals: 92 s against 100, and half of its workers started after 17 s, not 32. So 0.78 times is 72 s, which is about the limit.
"After" is three commits between 6632ec72 and 7b9960fb, which differ in fixes. 17 of the 20 runs gave the same content digest; that of runs 6, 8 and 20 was not recorded. The replies of runs 18 and 19 were compared with the archive, and none was wrong.
Two later runs of 165564f2, outside the alternation, were slower than these: 98.7 s, and **161.7 s** with the frozen zone.
The run on 512 workers was not made: its chain takes 73 minutes to generate. One machine uses [as much CPU time as before](transaction-cost.md).

## Every run

| Run | Build | Frozen zone | Synced, s | Half started, s | GB: mirrors; lakes | Note |
|---|---|---|---|---|---|---|
| 1 | 17de44e9 | | 113 | 33 | 46.0; 31.7 | Discarded: it warmed the mirrors' disks |
| 2 | c11488c6 | | 89.2 | 19.9 | 47.2; 31.0 | The hosts took 5% of the stores' cores, and 12 to 19% in runs 10 to 19 |
| 3 | Turns and moves | | 96.7 | 14.8 | 46.0; 30.8 | 90% started after 48.5 s: two scanned buckets of 2.3 and 2.9 GB had one store. A slow lake made a tail of 12 s |
| 4 | With classes of urgency | | 106.4 | 18.2 | 42.8; 31.5 | 90% started after 34.6 s. One mirror machine read from a cold disk, and the lake's tail remained |
| 5 | The same | Yes | 144.7 | 34.5 | | [One store got the lost zone's buckets](bugs/lost-zone-ranks-one-store-first.md) |
| 6 | With that fixed | Yes | 140.2 | 39.5 | 52.4; 30.8 | A slow mirror machine |
| 7 | With yielding | | 85.0 | 17.5 | 42.7; 30.8 | 90% started after 23.2 s |
| 8 | c11488c6 | Yes | 169.3 | 20.5 | 62.0; 31.0 | |
| 9 | 6632ec72, profile-guided | Yes | 139.1 | 13.0 | 47.4; 30.9 | |
| 10 | c11488c6 | | 91.7 | 17.2 | 47.3; 30.7 | |
| 11 | 6632ec72, profile-guided | | 91.6 | 16.2 | 45.0; 31.1 | |
| 12 | 29f06dea, debug log | | 93.0 | 15.7 | 43.0; 30.9 | The trace below |
| 13 | c11488c6 | Yes | 146.2 | 17.4 | 55.4; 32.4 | |
| 14 | 7b9960fb | Yes | 137.3 | 13.6 | 48.9; 32.5 | |
| 15 | c11488c6 | | 94.6 | 15.9 | 45.9; 30.8 | |
| 16 | 7b9960fb | | 96.3 | 16.8 | 42.9; 31.1 | |
| 17 | c11488c6 | Yes | 164.7 | 17.2 | 51.6; 32.0 | |
| 18 | 7b9960fb | Yes | 138.2 | 11.3 | 49.7; 32.1 | The zone was resumed for the comparison of replies |
| 19 | 165564f2 | | 98.7 | 19.3 | 44.1; 31.2 | For the comparison of replies. The workers first had to wait for a coordinator, and 417 queries failed in the first 10 s |
| 20 | 165564f2, debug log | Yes | 161.7 | 16.9 | 51.3; 31.2 | To trace the tail, which it did not have. Instead 90% started only after 86 s, behind one scanned bucket |

## The chain of loads

In run 12 the median worker had its lease after 1.2 s, and had asked for its deep buckets after 2.0 s. It had its own levels after 4.3 s, the deep ones after 11.9 s, and its offers after 13 s.

| Needed to start | Buckets | GB | Those over 40 MB were loaded: half; 90%; all |
|---|---|---|---|
| Snaps of level 6 | 170 | 11.1 | 6.0; 9.0; 11.5 s |
| Snaps of level 7, most of them merged from those | 54 | 8.4 | 8.4; 11.9; 14.5 s |

A chunk needs up to a dozen snaps of level 7, each on another store. So nearly all wait for the slowest: two buckets were the last for 117 of the 165 chunks that waited. Their stores lost 29% and 19% of their cores to the host, and had 3% and 4% idle.

The floor is computed. A store takes 1.1 GB of content, of which about 0.3 GB of gzip come over its link: 2 s at 150 MB/s. At the [earlier unit cost](first-loads.md) its four cores inflate, hash and index that in another 2 s, or meanwhile.
With the 2 s before the first request and 2 s for the offers, a worker could start after 6 to 8 s. The stores that lost no cores were done after 6 to 8 s.

## What changed

| Change | Its own gain |
|---|---|
| The stores take turns, and a snap of level 6 goes to the store that merges it. This replaces the ranks by hash, the table of holders and the stores' queue times | Half of the workers started after 14.8 s against 19.9 (runs 3 and 2), but 90% started later than before |
| Loads have classes: what every state needs, what eviction scans, the rest. The scanned buckets have different stores | 90% started after 34.6 s against 48.5 (runs 4 and 3); 3 GB less from the mirrors |
| Prepared input, copies and derivations yield to those loads, and a merge that waits for a slow input is raced | 90% started after 23.2 s against 34.6 (runs 7 and 4) |
| No fault moves another store's bucket, a lost zone's buckets spread evenly, and the inputs of a snap answer while it moves | After a freeze the workers wait for lookups 6 to 9% of the time, against 15 to 24% |
| A worker moves a bucket whose store is late, and remembers that store | Emulated with one of three stores at 200 kB/s: 16 s against 114 to 149, and 9.5 with that store dead |
| [A checkpoint leaves a lake with little bandwidth](bugs/lake-with-little-bandwidth-ends-a-sync.md) | The tail after 90% is 4 to 8 s against 12 to 14. The release's runs had 4 to 6, so this may only undo bad luck |
| [Reads do not wait for a frozen store](queries-beside-a-frozen-zone.md) | The rows on the other stores' queries |

Single runs differ by 10 s through the hosts alone, so the first three gains are indications. Lookups and loads carry no new trust: a bucket is used only after its hash is known, and segments have the same bytes.

## Not built, and wrong guesses

These were rejected from the trace, without a measurement of their own:

- **Streaming a bucket by key range, and answers from a partial bucket.** The median worker waits for buckets of 200 to 400 MB on a store without idle cores, not for one large bucket. Ranges would have every chunk depend on every store, and so always on the slowest.
  Run 20, the last, shows that this holds only for the median: for the two scanned buckets of over 2 GB, ranges are the next thing to try.
- **A standby copy of each bucket.** By estimate it adds a tenth to the stores' CPU time, and the stores are not idle at the start.
- **Ready chunks first.** All chunks of the first wave start at once, and need the same snaps of level 7.

Wrong guesses:

- That a profile-guided build would lower the limit. It [gained nothing](transaction-cost.md).
- That a new leader knows the zones of dead stores.
- That a move may cancel the running request. That [never ended](bugs/slow-lookup-alternates-between-stores.md) on a slow link.
- That races cover a [blocked disk](bugs/blocked-store-disk-hangs-bucket-load.md).
- That a lost zone caused the 14 to 18 fallbacks of three earlier runs. A chain of 150,000 ledgers gave 7 without any fault and 19 to 20 with the faults, all because a merge from before protocol 12 commits after that chain's tip.
  The original setup was not recorded, so this is a match and no proof. 28 runs with lost zones and other faults on chains without that property had none.

## Where the time goes

Runs 15, 12, 17 and 18. The shares are of the machines' cores until 90% of the workers had finished.

| | c11488c6 | After | c11488c6, frozen zone | After, frozen zone |
|---|---|---|---|---|
| Synced; limit, s | 94.6; 73 | 93.0; 70 | 164.7; 131 | 138.2; 101 |
| A worker has closed a ledger: half; 90%; last | 16; 31; 43 | 16; 25; 39 | 17; 34; 44 | 11; 16; 32 |
| It has finished: half; 90%; last | 85; 88; 94 | 82; 85; 93 | 155; 159; 165 | 116; 119; 136 |
| Workers, %: computing | 57 | 58 | 43 | 58 |
| The tunnels and interrupts; stolen | 13; 10 | 13; 9 | 12; 10 | 14; 10 |
| Waiting for: snapshot; input; lookups; uploads; work | 6; 2; 5; 1; 6 | 7; 2; 4; 1; 6 | 8; 1; 18; 3; 4 | 3; 2; 6; 2; 5 |
| Stores, %: computing; tunnels and interrupts; stolen; disk; idle | 33; 18; 13; 2; 34 | 31; 18; 19; 1; 31 | 45; 18; 18; 1; 18 | 44; 22; 12; 2; 20 |

## What stands in the way

- **The workers' CPU time.** Without a fault they are busy for 80% of the time, and the sync takes 1.3 times its limit. All waits for stores together are 12%, so removing them would give about 0.88 times. The rest must come from the cost of a transaction.
- **The slowest store sets the start.** A race begins after 2 s, and the rival needs about 5 s for the same load.
- **A scanned bucket is still one unit on one store.** In run 20 the store of one with 2.3 GB lost 35% of its cores to the host, and needed 81 s for it, against 15 s in run 12. Up to 64 workers were idle meanwhile.
  Its rival was busy too, and was stopped three times for not being twice as fast. The case that this work set out to remove thus remains.
- **One object after a zone's loss.** In runs 9, 14 and 18 the last worker finished 17 to 19 s after 90% of them. Without that tail the ratio would be about 0.75.
  In run 18 the last large object, of 134 MB, reached its store at 132 s. That store had had under 8% idle for 30 s, while most others had over 50%, and it had just lost the race for the same bucket. No rival took the object. By the code, only a copy is raced and never the encoding, but no trace confirms that this was the cause.
- **Queries.** A read needs a round of the raft leader, which is a store without idle cores. [The details](queries-beside-a-frozen-zone.md) are separate.

A helper who had not written the changes tried to break them. The bugs that it found are in `bugs/`. Two stay open: three stores without the mirror still cause a fallback, and a whole bucket's download from a slow store has no rival.
