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

## A test that lost its fault

`lookup-no-good-bucket.json` expects a whole snapshot when a deep bucket has no good copy. The store now merged that bucket, and never asked for it. The scenario is unchanged, but its mirrors also claim
that the merge has shadows, which no hash refutes. `TestStoreMergesADeepBucketThatNoMirrorHas` has the other outcome.
