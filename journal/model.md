# The sizing model

## Design

The scheduler is a pure state machine, so the model feeds it the same reports as the coordinator does. Time advances in
steps of a thousandth of the floor rather than from event to event: every lease's rate changes whenever another one starts
or ends on a shared resource, so a step recomputes all of them once. 48M ledgers on 256 workers take 1.4 s to simulate.

Shared resources are divided max-min fairly. Snapshot bytes follow the bucket list's levels, and each bucket leaves the
mirrors once. The first guess of 160 bytes for each account gave 2.62 GB of mirror bytes for the standard chain, where 3.15
were measured; a fit to the snapshot sizes of three chains, 77 bytes an account and 9.4 a transaction, gave 2.97. That
moved the `mirror-bound` prediction from 185 to 207 s, before any such run was looked at.

## Predictions and runs

| Run | Command after `sim model` | Model | Predicted | Measured |
|---|---|---|---|---|
| Mirror-bound | `--scenario scenarios/mirror-bound.json` | 311eac1 | 207.0 s | 227.6, 229.2, 232.5 s at d5e7cb9 |
| Slow engine | `--scenario scenarios/slow-engine.json` | 311eac1 | 781.7 s | 816.2 s at ce14725 |
| Store-bound | `--scenario scenarios/cluster.json --host-cores 0 --workers 50 --stores 16 --worker-cores 1 --store-cores 4 --store-mbit-s 320 --store-disk-mb-s 230 --worker-mbit-s 1000` | 1934d93 | 50.0 s | 75.1 s |

For four times the data, the unit costs were fitted on a 32-core machine to a 256,000-ledger chain of the standard load curve
(seed 11, no faults, three runs) and to as many empty ledgers: 47.3 µs a transaction, 32.2 µs a ledger, 3.21 s a GB stored
and 0.63 s of start-up. The model then predicted 10.33 s for 1,024,000 ledgers. The runs took 11.12, 10.77 and 10.67 s.

The system of the time of the predictions did not meet two of them at all. Its mirror-bound run was unfinished after 500 s,
and its store-bound run collapsed under retransmissions. Both gaps were defects of the system, which `mirror-bound.md` and
`multi-machine.md` describe; the measured column is from after their fixes.

The store-bound error remains. A quarter more bytes than needed crossed the capped links, snapshots took 10 s through them,
and one slow upload held the last 31 segments for 10 s. The model has none of these, and was not fitted to the run afterwards.

## Unit costs

The three predictions of the table used 60 µs a transaction, 35 µs a ledger, 15 s a GB of snapshot and 5 s a GB stored, from the baseline run.
The defaults were then set from later runs: 48 µs, 37 µs, 22 s and 3 s. None of the three runs is limited by these costs.
The cost of `--engine none` was guessed at 25 s a GB and measured at 82.

## Second validation

The system had changed, and the model had lacked the snapshots that stores send and relay, so the unit costs were measured
again and new predictions recorded. The fit is three syncs of a 250,000-ledger chain of the standard load curve (seed 12,
62,500 accounts) and three of as many empty ledgers, with 7 workers on an 8-core machine: 42 µs a transaction, 20 µs a ledger
and 4.5 s a GB stored. The model gives 8.6 s for that chain, which took 8.8 to 9.5. A snapshot took 17 s a GB on one-core machines.
The stored bytes are those of the standard chain.

| Run | Command after `sim model` | Predicted | Measured |
|---|---|---|---|
| Four times the data | The fit's scenario with 1,000,000 ledgers and 250,000 accounts, `--host-cores 8` | 33.3 s | 35.2, 35.9, 37.2 s |
| Mirror-bound | `--scenario scenarios/mirror-bound.json --host-cores 8` | 205.8 s | 229.1, 232.9 s |
| Store-bound | `--scenario scenarios/cluster.json --host-cores 0 --workers 75 --worker-cores 1 --store-cores 4 --store-mbit-s 400 --store-disk-mb-s 230 --worker-mbit-s 1700 --crash-fraction 0 --startup-seconds 1.3` | 37.5 s | 99.9% after 48 s; unfinished after 62 s |
| Store-bound again, after the fix in `multi-machine.md` | The same with `--workers 35 --store-mbit-s 250` | 55 s | 80.3 s |
| Slow engine | `--scenario scenarios/slow-engine.json --host-cores 18` | 795.9 s | 833.2 s |
| Slow engine, separate machines | `--scenario scenarios/slow-engine.json --host-cores 0 --workers 175 --stores 16` | 910.4 s | 928.6 s |

The store-bound runs miss again, and the model was not fitted to them afterwards. In the first, the links were full from 10
to 40 s, but received a third of their cap before that, while they sent snapshots. The model overlaps the two almost fully.
The second waited 5 s for a store machine that was still deleting the previous run, had lost one of its 35 workers, and shared
the links with the emulated run, which took 5% of them. Without those it would, by estimate, still have taken 70 s.

## Third validation

Recorded before any run of this configuration, with 10 stores capped at 450 Mbit/s and 60 one-core workers: **53.4 s**.

```sh
ledgersync sim model --scenario scenarios/cluster.json --host-cores 0 --workers 60 --stores 10 --store-mbit-s 450 \
  --worker-cores 1 --store-cores 4 --worker-mbit-s 1800 --mtu-bytes 60000 --crash-fraction 0 --startup-seconds 1.6
```

The runs took 59.4, 61.3 and 60.0 s at commit 2d5e0ab, under 500 queries a second as before: an error of -11%. The earlier
code took 67.3 s once, which would have been -21%. Two more runs, of 64.5 and 71.1 s, had only 9 stores because a machine was
lost; they were repeated for that reason.

The gap closed because the system stopped wasting its links (`multi-machine.md`), not because of the model. For 35 workers and 16
stores at 250 Mbit/s, the run that the analysis used, the additions moved the prediction only from 54.5 to 55.0 s:

| Addition | Effect |
|---|---|
| Each bucket is a download from the store that a hash chooses | The guess was 5 s, since the busiest store sends twice the mean. It gave 0.5 s: in the model the first workers to load already fill the links |
| Ethernet, IP, TCP and TLS headers | 0.3% with the 60,000-byte packets of these machines, and 6% with 1,500. At 48M ledgers, 1 and 4 stores are now limited by their links instead of their disks, and take 2% longer |

That run now takes 66.5 s, or 61.8 without queries, which put 2.2 GB on the capped links. Of the remaining 7 s, about 4 are the start and
the rest are links at 95% and the tail. The model's snapshots are up to a fifth too small in the middle of the chain, and its workers pay
nothing for the tunnels. Neither was fitted. The least hardware and the predictions for `mirror-bound` and `slow-engine` did not move.
The prediction for four times the data was not computed again; neither addition applies to one machine.

## Format 2 and the public mix

Measured at b57e022 on 32 idle cores, three runs with the scenarios' faults:

| Chain | Time | Worker CPU | Store CPU | Stored | Model after the fit |
|---|---|---|---|---|---|
| `public.json` | 36.2, 38.6, 39.2 s | 988 to 1,054 s | 48 to 54 s | 11.5 GB | 35.9 s |
| `standard.json` | 19.0, 20.4, 20.8 s | 464 to 492 s | 36 to 40 s | 6.3 GB | 16.4 s |

Only the total of the stored bytes is fitted. Its split into ledger blocks (560 bytes a transaction) and the stored share
of the archive (26%) is an estimate, which matters little because both scale alike to 48M ledgers.

Snapshots now leave the stores twice and pass between workers after that. Two first guesses were wrong for
`public-cluster.json`, whose last snapshot takes a one-core worker 45 s:

| Model | 175 workers, 5% crashes | 100 workers |
|---|---|---|
| The scheduler's estimate counts transactions, and a worker keeps no bucket | 98.7 s | 163.0 s |
| It counts operations, as the coordinator's does | 130.5 s | 152.5 s |
| And a worker's buckets survive its crash | **93.9 s** (79.2 s without crashes) | **130.9 s** (111.3 s) |

The last row is the prediction, recorded before any run. The floors are 46.5 and 76.0 s. The spread between the rows
shows how much a single late snapshot load moves the result.

```sh
ledgersync sim model --scenario scenarios/public-cluster.json --host-cores 0 --workers 175 --worker-cores 1 --store-cores 4 \
  --store-mbit-s 2000 --store-disk-mb-s 230 --worker-mbit-s 1740 --mtu-bytes 60000 --startup-seconds 1.6 \
  --mirror-mbit-s 5000,5000,5000,5000,5000,10 --crash-fraction 0.05
```

## Deep levels at the stores, and clones on workers

The last prediction above, 93.9 s, was for a run that took 226 s: the model charged a snapshot once at 17 s a GB, while the workers wrote it three times and passed it around. That design is gone,
and so are its terms (downloads by store, two requests a bucket, passing between workers).

A bucket is now the range of ledgers whose changes it has, which follows from the spill schedule. Equal ranges are one bucket, so sharing between chunks needs no rule, and the buckets of a start come from the
product's own `ListDeepParts` and `IsStoredMerge`. A size is the share of the state that the range's transactions change, at 35 bytes each. Loads, copies and objects are tasks on one store core that compete with the leases for the
shared resources. A start is a task that waits for its loads, so the start phase and a tail behind the largest object are results, not constants.

The fit used one cluster run (`public-cluster.json` with seed 2701, 175 one-core workers, 16 four-core stores, no process faults) and one-machine figures:

| Cost | Source |
|---|---|
| 58 µs a transaction | 8,281 core-s of the workers, less about 1,300 for their starts |
| 1.6 s of resident entries for each GB of state | Starts whose buckets were loaded took 2 s at ledger 1.33M and 7 s at 1.95M |
| 29 s a GB to load a bucket | The five largest loads, beside the ingest. An idle core needs 14 |
| 37 s a GB for an object | The largest took 41 after a load at 21; set so that the sum is near the measured 62 |
| 5 µs and 275 bytes of lookups a transaction | The bytes are counted. The time is a rough remainder of the stores' 2,459 core-s |
| 0.72 of a worker's core, 0.55 of a store's | The process's share of the busy time. Tunnels, the host and the sampler take the rest |
| 22 s a GB of a clone | One machine: 27 when loaded, about 17 when quiet |
| 63 µs a transaction of meta | The earlier 49, with its 24 of proving replaced by 38. Not checked against a sync |

```sh
ledgersync sim model --scenario SCENARIO --host-cores 0 --remote-level 7 --crash-fraction 0 --startup-seconds 2 --store-cores 2.2 --store-mbit-s 2000 \
  --store-disk-mb-s 230 --worker-mbit-s 1740 --mtu-bytes 60000 --mirror-mbit-s 5000,5000,5000,5000,5000,10 FLAGS
```

The predictions were recorded before their runs. 3.25 cores is an estimate from the four-core stores, which lose less to the host than a one-core machine.

| Run | `FLAGS` | Model | Measured |
|---|---|---|---|
| The fit | `--workers 175 --worker-cores 0.72` | 94.0 s; 46.6 GB from mirrors; 239 leases; 49 GB cached | 94.9 s; 47.1 GB; 244; 43 GB |
| 100 one-core workers | `--workers 100 --worker-cores 0.72` | 129.0 s; 41.4 GB | 124.7 s (+3%); 42.7 GB |
| 44 four-core workers | `--workers 44 --worker-cores 3.25` | 97.1 s; 40.8 GB | 71.7 s (**+35%**); 41.7 GB |
| A clone with those, from 16 stores | `--workers 44 --worker-cores 3.25 --clone --source-mbit-s 29440` | 59.4 s | 62.2 s (-5%, by luck) |

Each was run once. The committed model gives 97.3 s (+36%) for the four-core workers, since it gained the objects of level 10 before that run.

That miss is the largest object, which was the model's critical path. Its compression took 30 s instead of the fit's 58, and the other large loads were faster too. The machines' idle kernel load had fallen between the two runs,
and the code had changed a little; the causes were not separated. With that run's own costs (`--object-seconds-per-gb 21 --bucket-seconds-per-gb 21`) the model gives 72.1 s, which is a fit and no prediction. The defaults keep the slower costs,
which move the two main projections of 48M ledgers by under 1%. The model lacks the cause: a task's speed on a store depends on that store's other load.

The clone's total was near, but both of its terms were wrong. The model had 11 s of inflating the largest object and then 46.5 s of ingest at 230 MB/s a store. The new stores received 415 MB/s and had 97.5% after 31 s, and the rest was the one
3 GB object. A clone now takes the longer of its floor and that object, at 43 s a compressed GB. It gives 56.7 s for the run, which is therefore fitted, and 0.90 instead of 0.91 hours for 48M ledgers.

The first attempt gave 99.6 s and 52 GB cached, with 41 s a GB for an object and a second copy of every bucket. With free objects it gave 90.0 s: in the fitted run the 3 GB bucket of level 9, which one core
loads and compresses, ends at about the same time as the workers. More workers alone would gain little.

Two errors of the time steps showed up. A lease's demand was that of its next ledger, so a chunk that began with empty ledgers overran a shared limit, and a sync ended 0.2% below its floor; it is now that of the whole step.
And each rebase took two or three steps of 26 s, so the search for 8 hours asked for 38 workers instead of 7. Steps now shrink with the number of workers.

## Another seed

Both predictions were made before the runs, with the command above and unchanged costs, for seed 5309 on other machines at commit 46bff07.

| Run | `FLAGS` | Model | Measured |
|---|---|---|---|
| 175 one-core workers | `--workers 175 --worker-cores 0.72` | 93.9 s | 89.6, 86.0 and 78.8 s (+9% on the median) |
| A clone by those | The same, and `--clone --source-mbit-s 29440 --stores 8 --replicas 1` | 56.7 s | 60.4 s (-6%) |

The clone's largest object took the whole 60 s on its one-core worker. The model ignores a worker's cores for that object, although several now inflate it, so it probably overestimates for larger workers. That was not measured.

## The public network, by era

The model had one kind of transaction and charged whole snapshots for meta, so the real network needed nine scaled flags. It also predated format 3, staged lookups and merges at the stores.

### Sizes

An *era* now has its own bytes a transaction. The table is measured on 56 recorded public ledgers with 17,198 transactions; `TestRecordedErasMatchTheRecordedLedgers` repeats it.

| Protocols | Transactions | Transactions file | Lake | Blocks | Index, at 0.67 of the runs | Net changes, at 3,000 transactions |
|---|---|---|---|---|---|---|
| 11 to 19 | 5,783 | 225 | 437 | 303 | 41 | 101 |
| 20 to 22 | 2,614 | 248 | 588 | 421 | 68 | 137 |
| 23 to 30 | 8,801 | 242 | 557 | 390 | 46 | 106 |

The sample probably overstates the later eras: it was chosen for upgrades and evictions, and its blocks are short. Published figures are about 200 for a classic transaction and 480 for the lake. It was not corrected for that.

The earlier size of a bucket was 35 bytes a transaction, saturating at the state, and then scaled to the snapshot. For 11 billion transactions and 13 GB, that scale also shrank the smallest buckets, to about a fifth of the recorded net changes.
A bucket is now a power of its transaction count, through two points: the net changes, and the state at the tip. Nothing below was fitted.

| Check | Model | Measured |
|---|---|---|
| Buckets over transactions files in a real archive | 2.1 | 2.1, from shares of 59% and 28%. So close a match is chance |
| `public-cluster.json`: GB of distinct buckets that the stores load | 26.3 | 24.8 |
| Its GB from the mirrors | 47.7 | 47.5 |

Stored buckets thus take about 100 bytes a transaction on the real network, where `ledger-codec.md` assumed 60.

### Unit costs

The fit is one run of `public-cluster.json` at f109802a, on 175 one-core workers and 16 four-core stores, with its faults and 500 queries a second.

| Cost | Source |
|---|---|
| 59 µs a transaction | 7,789 core-s of the workers, less their starts and the repeated part of preparation |
| 0.79 of a worker's core, 0.55 of a store's | The process's share of the busy time |
| 97 µs a transaction of meta | 1.65 times the above. Three pairs of syncs on one machine, side by side: 2M transactions of which 42% are meta took 1.27, 1.25 and 1.29 times the workers' CPU of 2M classic ones |
| 8 µs more for a real classic transaction | It has 1.75 signatures instead of 1.19. Carried over from an earlier review, and not measured again |
| 32 s a GB to load a bucket | The largest load. Smaller ones took 35 to 95 while all began at once; an idle machine needs 14 core-s |
| 0.6 second loads | 39.8 GB loaded, of 24.8 distinct |
| 20 s a GB for an object | The two largest that no slow copy held back: 13 and 28. An idle core needs 4 |
| 4 µs of lookups; 0.8 s a GB of resident entries | Rough shares of the profiles |
| 11 µs for an entry outside the page cache | `served-buckets.md`. No cluster run had such lookups |
| 0.35 of a faulty lake is fetched again | `mirror-bytes.md` |
| 42 s a GB of a clone | The earlier 22, over format 3's 0.53 times the bytes. Not measured |

The model gives 83.9 s for that run, which took 100.4 (-16%). Replay ended after 76 s, and in the model after 74. The rest was the copy of the largest object to a store whose host took half of its cores. The model's machines are all equal, and it was not fitted to that.

```sh
ledgersync sim model --scenario SCENARIO --host-cores 0 --remote-level 7 --worker-cores 0.79 --store-cores 2.2 --store-memory-gb 16 --startup-seconds 2 --store-mbit-s 2000 \
  --store-disk-mb-s 230 --worker-mbit-s 1740 --mtu-bytes 60000 --mirror-mbit-s 5000,5000,5000,5000,5000,10 --source-mbit-s 25000
```

### Prediction for `mainnet-cluster.json`

On the same machines: **95 s**, 47 GB from the mirrors, 39.5 GB from the lakes, 70 GB a replica and 3.3 core-hours.

It is not wholly blind. Before it was recorded, the author was told that a first run had reached only 45% after 145 s, because lookups of contract data saturated three stores, and that this was being fixed as a defect.
No file of that run was read, and no constant follows from it. The model spreads lookups evenly over the stores, so it would have missed that run by a factor of three. The prediction is for the runs after the fix.

### The run

One run at c73e2fd5, with another seed. **The goal of 15% is missed.**

| | Predicted | Measured | Error |
|---|---|---|---|
| Seconds to synced | 95.0 | 125.4 | **-24%** |
| Seconds until replay ended | 93 | About 96 | -3% |
| GB from the mirrors | 47.1 | 48.3 | -3% |
| GB from the lakes | 39.5 | 33.8 | +17% |
| GB a replica | 69.9 | 66.2 | +6% |
| Core-hours of workers and stores | 3.33 | 2.99 | +11% |
| GB loaded into bucket caches | 67 | 49 at the end | +37% |
| Leases | 280 | 469 | -40% |

The time is lost in the same tail as in the fit's run, on the same store. Its host took 352 core-s from it, against a median of 44 from the others. It received the copy of the largest object, of level 9, and the producer runs in step with that copy.
So the object took 38 s a GB to load and 51 to compress, where the model has 32 and 20, and was ready after 116 s. One other segment then took until 125 s, for a reason that was not found.
The wrong guess was that the changes after the fit's run had removed that tail.

Errors also cancel. The model's largest object is 1.7 GB instead of 1.3, and its workers use too much CPU, while the real ones waited 10% of the time for input and lookups, which the model's never do.
The lakes' faults cost about 16% here, not the 35% of a small run.

Nothing was refitted. The slow store's costs describe one machine, and with them the model gives 151 s. They move the public network from 49.8 to 50.6 minutes, since the mirrors hide the objects there, but from 24 to 30 with mirrors of 40 Gbit/s.

### What limits the public network

The preset gives 49.8 minutes, where the mirrors need 24 for the transactions and 38 for all of their 2.28 TB. By intervals of the simulation:

| Minutes | Mirrors | Lake | Chunks that wait for the stores, of 512 |
|---|---|---|---|
| 0 to 8 | Full | Idle | Nearly all |
| 8 to 26 | Full | Idle | 420, falling to 260 |
| 26 to 36 | Full | 10% to 90% | 250, falling to 30 |
| 36 to 50 | Half, then idle | Full | Under 10 |

The chunks from protocol 20 wait for a `curr` of level 10 of 8 to 11 GB, which gets the same share of the mirrors as each running chunk. If those loads went first, the lake's 18 minutes would overlap the mirrors' 38. That was not built.
The product fetches a bucket over several connections, so its real share may be larger; no run has had buckets of that size. With 256 workers, fewer chunks compete, and the model gives 45 minutes.

Two wrong guesses:

- **A lookup reads the 2.2 to 4.2 distinct keys of a recorded transaction.** That made the disks the limit, at 71 minutes. But those counts are of a few ledgers, and a worker does not ask for the keys of its own levels, which span millions of transactions.
  Lookups now follow the bytes that reach level 6, by the ratio measured on the cluster: 14.4 GB of replies and 6.1 of requests.
- **A load uses 1.85 cores,** as on an idle machine. On the cluster the largest took 32 s a GB from start to end, so a load is again one core.

The state is the least certain input. The published 12 to 13 GB is taken as compressed. If it is not, the sync takes 35 minutes, with 1.9 TB from the mirrors and 5.0 TB a replica.

## Ordered loads, overlapped objects and a lost zone

### Mechanisms

| The product | The model before | Now |
|---|---|---|
| [An object is encoded while its bucket loads](large-objects.md) | After the load | Beside it, and never ahead of it |
| [A store loads one bucket a core, the urgent and oldest first](first-loads.md) | All at once | That order, in one queue for all stores |
| A store's urgent loads share 32 requests, and prepared input has 2 | An equal share of the mirrors for each download | Shares by connection. The 4 for any other download is an estimate |
| A zone may be lost | Not modelled | `--zone-loss-fraction` removes its workers and its share of the stores' capacity, and a third of the buckets load again |

### Unit costs

None comes from a time to synced, or from a cluster run of `mainnet-cluster.json`. The cluster figures are of `public-cluster.json` on 175 one-core workers and 16 four-core stores.

| Cost | Before | Now | Source |
|---|---|---|---|
| Seconds a GB to load a bucket | 32 | 21 | The largest load at 594b8d7f. It took 14 in another run, and 39 in two with overloaded mirrors. Loads of under 1.3 GB took up to 150, with their time in the queue |
| Seconds a GB for an object | 20 | 6 | An idle core's 4, slowed as the load is. The largest objects ended within 1 s of their loads |
| Second loads | 0.6 | 0.2 | 0.11, 0.15 and 0.21 in three runs |
| µs a transaction of meta | 97 | 79 | Three pairs of syncs of 2M transactions, side by side on one machine. With 42% of meta, the workers took 1.16, 1.15 and 1.11 times the CPU time |
| Refetched share of a faulty lake | 0.35 | 0.09 | One sync of 2M transactions by 12 workers on one machine |
| Seconds to the first lease | 2 | 1.2 | The workers' logs |
| Seconds of resident entries for each GB of state | 0.8 | 0.3 | Later starts took 2.6 s at 1afeaba5 instead of 4.6, less the small levels |
| Bytes of requests; of replies, for each byte that reaches level 6 | 1.7; 3.1 | 1.1; 2.2 | 3.9 and 10.2 GB at 1afeaba5 |

The workers' CPU time was 7,681 to 8,278 core-s against 7,789 before, so 59 µs a transaction stays.

```sh
ledgersync sim model --scenario SCENARIO --host-cores 0 --remote-level 7 --worker-cores 0.79 --store-cores 2.2 --store-memory-gb 16 --startup-seconds 1.2 --store-mbit-s 2000 \
  --store-disk-mb-s 230 --worker-mbit-s 1740 --mtu-bytes 60000 --mirror-mbit-s 5000,5000,5000,5000,5000,10 --source-mbit-s 25000
```

### Errors

The model gives 69.6 s for `public-cluster.json` and 76.5 s for `mainnet-cluster.json`. Before the last two rows of the table it gave 71.4 and 76.9 s, which were recorded before the runs at 1afeaba5 were read.

| Chain | Run | Measured seconds | Error |
|---|---|---|---|
| Public, used for the costs | 594b8d7f | 73.5 | -5% |
| | 1afeaba5 | 76.6 | -9%; -7% as a prediction |
| | ee3050f5 twice, and 1bca6ffb, with overloaded mirror machines | 84.9, 103.1 and 94.9 | -18% to -32% |
| Mainnet | 24f4e9d8, without queries; until the last upload | 103 | **-26%** |
| | 1afeaba5 | 108.5 | **-29%** |

**The goal of 15% is missed again,** and by more than before: the model became faster by 19 s, and the sync by 17. In the runs with overloaded mirrors, the host took half or more of the cores of some mirror machines.
Three more such runs, one public and two mainnet, were stopped unfinished. The model does not try to predict those.

| `mainnet-cluster.json` at 1afeaba5 | Model | Measured |
|---|---|---|
| GB from the mirrors; from the lakes | 47.6; 31.9 | 48.3; 31.1 |
| GB a replica | 69.9 | 70.2 |
| Core-hours | 2.85 | 3.08 |
| GB of the largest cached bucket | 2.98 | 2.94 |
| GB loaded into the caches | 50 | 65, with loads after the sync |
| Leases | 286 | 430 |

The amounts are right, and the waits are not. Of the 32 s, about 20 are a tail after 90% of the workers had finished: a few waited for lookups, while buckets of 2.3 and 2.9 GB were loaded again as urgent. The model never loads a bucket again while its store runs.
Before that, workers waited for input, lookups and uploads for 8% of the time, which the model's never do. The first load of the 2.9 GB took 37 s a GB; with that cost the model gives 83.8 s. Nothing was fitted to these.
In the earlier mainnet run, workers waited 14% of the time for one lake that served 5,000 requests a second. The model limits a lake only by bytes and latency.

The public total also hides errors. All of the model's workers have started after 12 s, where half of the real ones had closed a ledger after 20 and 28 s: a real chunk waits for the slowest of 16 queues.

### Prediction for `mainnet-large.json`

Recorded before any run of that chain: 302M transactions on 512 one-core workers and 48 four-core stores in three zones.

```sh
ledgersync sim model --scenario scenarios/mainnet-large.json --host-cores 0 --remote-level 7 --worker-cores 0.79 --store-cores 2.2 --store-memory-gb 2.4 \
  --startup-seconds 1.2 --store-mbit-s 2000 --store-disk-mb-s 230 --worker-mbit-s 1740 --mtu-bytes 60000 --mirror-mbit-s 75000 --source-mbit-s 75000
```

Half of 2.4 GB is the page cache, which is half of a mean store's bucket cache. The mirrors are assumed to be 24 machines, each as fast as one of the 8 above. The disks have the default of 100,000 reads a second, which **was not measured** on those machines.

| | All zones | With `--zone-loss-fraction 0.5` |
|---|---|---|
| **Seconds to synced** | **84** | **111** |
| Over the model's time for `mainnet-cluster.json`; over the left column | 1.10 | 1.32 |
| GB from the mirrors; from the lakes | 195; 80 | 228; 84 |
| GB a replica | 175 | 175 |
| Core-hours | 7.8 | 8.3 |
| GB written to all bucket caches | 115 | 153 |

If the error of `mainnet-cluster.json` repeats, the runs take 119 and 158 s. That is a correction by hand, and not the prediction. The assumptions matter more:

| Change | Seconds |
|---|---|
| Mirrors and lakes of 50; 25 Gbit/s each | 90; 109 |
| Disks with 30,000; 10,000 reads a second | 90; 219 |
| No limit on the page cache | 84 |
| Loads at 14; 37 s a GB | 81; 137, and 180 with the lost zone |

The last row is the largest bucket, of 7.6 GB. Its load alone takes 70 s, so at this size one bucket nearly sets the time again.
The model has no delay for noticing the lost zone. It also assumes that the sync ends within `store_timeout` of the loss, which is 60 s here and barely holds; after that, the watermark waits for new copies of the unstitched segments.

| One store | Mean | The busiest, estimated from the runs on 16 stores |
|---|---|---|
| Segments and index | 7.3 GB; about 9 with the lost zone, and 10.9 once its replicas are restored | 1.2 times that |
| Bucket cache, without eviction | 2.4 GB; about 4 with the lost zone | 14 to 20 GB, which is 1.8 to 2.6 times the largest bucket |
| Disk | 9.7 GB; about 13 with the lost zone | **22 to 28 GB; up to 31 with the lost zone** |
| Received; sent | 8.7; 0.9 GB, or 0.8 Gbit/s inbound over the sync | 1.2 times that. Real stores sent 2.4 to 2.7 times the model's bytes, with queries and tunnels |
| Disk reads | 2.0 million, or 34,000 a second for a minute | |

A disk with 24 GB free therefore holds a mean store, but not certainly the busiest. The default `bucket_cache_mb` of 32 GiB exceeds that disk. About 12,000 holds the largest bucket and leaves room for the segments.
Rows about the busiest store and the survivors of a zone are computed by hand, since the model has only sums.

The runs took 122 s and more, and 242 s and more with a lost zone. [Their entry](where-the-time-goes.md#the-run-on-512-workers) compares each figure.

### The public network

The preset now gives 38.2 minutes instead of 49.8, with 2.23 TB from the mirrors and 5.48 TB a replica. The mirrors are full from the start to the end: 37 minutes are their bytes at 8 Gbit/s.

| Minutes | Lake | Chunks that wait for the stores, of 512 |
|---|---|---|
| 0 to 6 | Idle | Nearly all |
| 6 to 15 | Idle | Falling to 190 |
| 15 to 33 | Full from minute 18 | About 20 at most, from minute 18 |
| 33 to 38 | Ending | Under 20 |

Nearly all of the gain is the share of the mirrors that urgent loads get: with equal shares and everything else as it is now, the model gives 49.2 minutes. That share follows from the counts of connections,
and no run has measured it, or had a bucket above 3.2 GB. So the target of 45 minutes is met only as far as that assumption holds. The target of 2.5 TB is met, and that of 5 TB a replica is missed.
