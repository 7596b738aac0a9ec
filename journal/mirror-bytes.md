# Each byte from the mirrors once

## The problem

The model gave 3.7 TB from the mirrors for the public network, where the classic transactions are 1.3 TB. On 175 workers, a chain of 120M classic transactions took 50 GB, about half of them buckets (estimated).

| Bytes | Why |
|---|---|
| Whole snapshots from protocol 20 | The model charges each worker the deep `curr` buckets, and they are most of a state of 13 GB. In the product the stores shared those, but fetched all four of each period. [They are gone](shallow-meta.md) |
| Each change once for each deep level | A snap of level 6 is fetched for lookups, and then again within the snaps of levels 7, 8 and 9, which the node stores |
| The small levels of each start | They remain |

Transactions from protocol 20 already came from the meta. Taking classic ones from a lake would cost more than twice their bytes there.

## Options

| Option | Outcome |
|---|---|
| Fetch only snaps of level 6, and merge all others recursively | The fewest bytes. But one chunk would wait for the whole history of changes, 385 GB on the public network (projected) instead of 13, and the caches would not hold them |
| Merge only if every input is ready | It costs no time, but at the start of a sync, when nearly all buckets are fetched, none is ready |
| Merge if the stores have or are loading half of the inputs | Chosen. The missing half is about as large as the output or smaller, and other chunks need it |

A merge waits for its inputs, which are a quarter of its size, so it ends about a third later than a fetch (projected). That is accepted for levels 7 and 8. The object of a level 9 snap
ends the sync, so it is merged only from inputs that are ready. Level 10 merges its own previous `curr`, which would make 126 merges of gigabytes wait for each other.

The store finds the inputs in unproven state files, since the output's hash proves them. A false file could name a bucket that does not exist, so such a fetch blames no mirror.

## Result

The shape of `mainnet.json` at 25,000 ledgers and 1M transactions, with `remote_level` 5, which gives the levels of 400,000 ledgers at the default. 16 one-core workers with their own caches, two stores,
and the six faulty mirrors, all on 11 shared cores. Three alternating runs, all with one digest.

| | ad0d03ff | Now | Ratio of the medians |
|---|---|---|---|
| MB from the mirrors | 558, 584, 577 | 302, 290, 298 | 0.52 |
| MB from the lakes, of 242 needed | 341, 367, 331 | 321, 349, 326 | 0.96 |
| Seconds | 20.5, 19.1, 19.1 | 28.4, 21.6, 14.2 | Within the machine's noise |
| Core-seconds of the stores | 4.8, 5.2, 6.0 | 9.6, 8.8, 7.3 | 1.7 |

That includes the end of whole snapshots. Merging alone took a classic chain of 12,000 ledgers on 24 workers from 123 to 110 MB, in one run each. The lakes' excess is from their faults: a lake without faults sent 1.00 times its size.

## Where the bytes go

On 175 workers, `mainnet-cluster.json` took 48.3 GB from the mirrors and 33.8 GB from a lake of 28. To see why, that chain was cut to a sixteenth of its ledgers and 2M transactions, and synced with `remote_level` 5,
175 workers with their own caches, and 16 stores. The mirrors logged each path. Levels have the numbers of the full chain. One run, on an overloaded machine, with 339 starts:

| Files | MB sent | MB of distinct files | Cause of the difference |
|---|---|---|---|
| Transactions | 233 | 222 | Input that a split made useless |
| Headers and state files | 89 | 20 | Each start reads those of its deep buckets. This does not grow with the transactions |
| Levels 0 to 4, and the `curr` of level 5 | 164 | 154 | |
| The snap of level 5, and the `curr` of level 6 | 382 | 216 | Neighbors fetch the same one |
| The snap of level 6 | 284 | 126 | It is also the last `curr` of its period, which each worker fetched itself |
| Deeper levels, and the hot archive | 223 | 186 | Races |

So half of the bytes are the workers' own levels. Those cover 5,700 to 13,700 ledgers, and a first chunk has about 4,400: **a start fetches the changes of two chunks.** They are needed for the hashes of the merges that the chunk repeats.

| Option | Outcome |
|---|---|
| Take the last `curr` of level 6 from the store that has loaded it as a snap | Built. It helps only later starts. The row fell from 284 to 252 MB in one run |
| Have the stores fetch the snap of level 5 and the `curr` of level 6 for the workers | It would save 166 MB of 1,375, and double the stores' first loads, for which all workers wait |
| `remote_level` 6 | A worker's levels shrink to a quarter (computed), but that sync was [12 s slower](deep-levels.md#steps) |
| Start chunks just after a spill of level 6 | There is one in 8,192 ledgers, for two first chunks |

## Lakes with gaps

A checkpoint may keep [one change of source](bugs/m-z-8-mixed-meta-sources.md). A lake that lacks 2% of its objects has a gap in three checkpoints of four, and everything after the gap was fetched again from another.
The pool saw a success rate of 98%, and went on choosing it. With 12 workers on the chain above, one run each:

| | MB sent, of 550 needed |
|---|---|
| Before | 643 |
| A lake that could not complete a checkpoint is a last resort for a minute | 614 |
| And the shorter side of the gaps is fetched again | 598, 600 |

Each worker still learns by itself, at about two checkpoints for each faulty lake. With 100 workers, each has about ten checkpoints of that chain's lake, and the ratio is 1.45.

## Hedges on a full link

`copies_slow_down_shared_link.py` sent 1.42 to 1.72 times the bytes. The guess that leases were copied again was wrong: there were two leases, and 34 requests for eight files. Every transfer on the full link was late,
so each got two hedges to the same mirror, which made all of them later. A hedge as fast as its original could also run to the end of the file.

A mirror now gets no second request for a file whose transfer has at least a quarter of the rate of its other transfers, and a hedge that is neither ahead nor 1.5 times as fast ends after a block.
The script sent 1.10 times the bytes, in 51 s instead of 65. A first version compared the rates since the present block began. It gained nothing, because a late transfer is hedged just when a block has ended.

## The own levels of splits

On 175 workers, `mainnet-cluster.json` took 38.2 GB of buckets. Projected from that run's leases and the stores' logs, the first chunks' own levels were 11.5 GB and the stores' loads 13, of which races were up to 5.
The 265 later starts needed 16.9 GB, and segments supplied a part of that.

One option was to refuse the splits that save little. The scheduler ran in virtual time with 175 workers of uneven speed, which began after 10 to 30 s. Cells are emulated seconds and later starts, as means of six runs.

| A split must save | Load of 2 s | Load of 5 s |
|---|---|---|
| 0.3 loads, as it does | 69.8; 79 | 74.7; 65 |
| 1 load | 70.1; 68 | 78.2; 41 |
| 1.5 loads | 70.5; 59 | 80.3; 32 |
| 4% of the time so far | 70.3; 63 | 75.0; 55 |
| 6% of it | 71.0; 55 | 77.4; 46 |
| 0.3 loads, and its lease must end two loads after the mean | 70.7; 65 | 79.6; 37 |

Twenty fewer starts save about 1.3 GB and cost 0.7 to 3.5 s, so the rule is unchanged. Most splits repair the uneven starts, and become rarer with those.

With [fewer hedges](overloaded-mirrors.md) and about 200 later starts, one run took 48.3 GB instead of 52.5, of which 34.2 were buckets (measured).

| Other option | Projected saving | Why it was not built |
|---|---|---|
| A first chunk waits for the last `curr` of level 6, which a store loads as a snap | 2.2 GB | A quarter of the workers would index it only after the stores' queue |
| Splits take levels 5 and 6 through the stores' caches | 3 to 5 GB | Each miss adds a step to a load of 2 s, on stores whose links are full |
| A store merges a `curr` of level 6 from the segments' snaps of level 5 | 4 GB | Likewise. With `remote_level` 6 the stores [were the limit](deep-levels.md#steps) |

## A test that lost its fault

`lookup-no-good-bucket.json` expects a whole snapshot when a deep bucket has no good copy. The store now merged that bucket, and never asked for it. The scenario is unchanged, but its mirrors also claim
that the merge has shadows, which no hash refutes. `TestStoreMergesADeepBucketThatNoMirrorHas` has the other outcome.
