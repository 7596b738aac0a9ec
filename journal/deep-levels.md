# Deep levels at the stores

[How a chunk starts](../docs/snapshots.md) describes the design. This is how it was chosen. Figures are measured unless labelled otherwise.

## Where the time went

Commit 3b8b471 on `public-cluster.json`: 120M transactions, 16 four-core stores, faulty mirrors, 500 queries a second. One run each.

| Workers | Seconds to synced | 10%; 50%; 95% of the work | GB from mirrors |
|---|---|---|---|
| 175 of one core | 226 | 44; 106; 169 s | 51 |
| The same, losing 9 workers, a store and two coordinators | 253 | 38; 96; 163 s | 52 |
| 44 of four cores | 121 | 26; 64; 107 s | 41 |

In the first run, workers loaded snapshots for 14,700 of their 28,400 s with a lease, and closed a first ledger after 80 s at the median. They wrote 1,357 GB to produce 74 GB of segments,
and spent 54% of the first minute in the kernel. The stores were half idle. Levels 7 to 9 were 5.75 GB of the last snapshot's 6.0. The last 25 s were mostly one segment that commits a merge into level 9.

## What a prototype showed

It ran `public.json` on one core, without a network.

| Question | Finding |
|---|---|
| How much of its snapshot does a chunk read? | 2.4%, for 700,000 transactions. From level 8 on that is up to 246,000 keys, most of them absent, and 3 MB of entries |
| Are the reads predictable? | Envelopes name them for all but 2 or 3 transactions in 1,000. The others read the owners of crossed offers, which can be fetched once |
| What does a lookup cost a store? | 1.2 µs if present and 0.33 µs if absent, in memory. Preparing a gigabyte takes 6 core-s |
| Can a chunk skip deep merges? | Yes: with their hashes from the state files, every header and the digest matched. But its file rows and state files were invalid |
| How often do 11 neighbouring chunks load the same byte? | 1.3 times at level 6, 2.9 at level 7 and 5.4 at level 8 |

## The earlier rejection

[Large state](large-state.md#fetching-only-the-named-entries-not-built) rejected lookups on paper, for four reasons.

| Reason given | Outcome |
|---|---|
| A store must load a bucket first, and the largest took 70 s | Half right. It is the largest loss that remains, but a chunk needs only snaps of up to 1.2 GB, which take 11 to 23 s. The 70 s were for a `curr`, which no lookup needs |
| Most lookups end at one store | Right. Asking the snaps that make up a `curr` spreads them over about 12 buckets, and an overloaded store still needed a second |
| A chunk that commits a merge needs both inputs | Wrong. It needs only the output's hash, which the header proves |
| Owners and sponsors cost a round trip each | Wrong. With them fetched ahead, the `public` mix has no miss |

## Steps

175 one-core workers and 16 stores on separate machines that ran nothing else, with seed 2701. One run for each row, so a difference below about 5 s says little. Every finished run had the digest `4951518a`.
3b8b471 took 194.9, 201.8, 206.0 and 217.4 s between these runs.

| Step | Seconds | First snapshot loaded, median | What limited it |
|---|---|---|---|
| Lookups, with a loaded copy of each bucket on a second store | 150.1 | 47 s | The follower's whole snapshot took 127 s. Stores took 30 to 97 s for a bucket, and sent 74 GB of replies |
| Compressed replies; owners of only the best offers; more read-ahead for a store's bucket; no standing second copy; the second store copies an object; a shallow first follower | 128.0 | 43 s | One store, of which the host took a quarter, had two of the largest buckets. It loaded one for 62 s, and every round waited for it |
| Lookups take priority over uploads, and leave an overloaded store | 105.8 | 20 s | Replay ended after 89 s. The object of a 3 GB bucket took 55 s to load, 21 s to compress and 26 s to copy |
| The copy runs during the compression; answers yield every 512 records | 107.0 | 25 s | The yields; see below |
| No yields; keep-alives until an answer's first bytes; fewer cache misses in the engine | 94.9 | 19 s | The workers' cores from 25 to 70 s, and the same object |
| The same with `remote_level` 6 | 107.2 | 27 s | The stores: they loaded 69 GB instead of 43, and 383 lookups were repeated |
| The same with `remote_level` 8 | 100.5 | 25 s | The workers: a later start took 9.5 s instead of 6.1 |
| Equal lookups share a reply; a silent store is asked again; lookups stay through a change of leader | 95.2 | 22 s | As two rows above. Sharing showed no gain in time |
| The same, with no further change for speed | 89.8, 90.1 | Not recorded | Not examined |

The steps of the second row were not timed apart. The final runs are [below](#runs-of-the-fourth-version-on-separate-machines).

## Wrong guesses and failures

- **A standing second copy.** It doubled the stores' loads and compressions exactly when all workers waited for them. It is now loaded on demand.
- **Owners of all offers.** They were a third of a short chunk's lookups, and few are ever read.
- **Yielding in an answer.** The clients' p99 fell from about 220 to 160 ms in the steady state. But compressions do not yield, so each yield cost a lookup their whole time slices. 566 lookups passed the stall timeout,
  went to a store without the bucket, and waited for its load. A tenth of the workers started after 45 s.
- **Leaving a store at its first stall.** That turned 3 s of overload into a load of 20 to 70 s elsewhere. Both are now tried.
- **Trusting a new leader's list of stores.** With a store and the leader killed after 45 s, the sync took 133.8 s. Six loads of about a gigabyte began on stores that had no reason to, and one chunk waited 79 s for one, although two other stores
  had the bucket. The cause was inferred from the code: a new leader lists only the stores that have found it. With lookups that stay at their store, the same faults gave 105.2 s.
- **Copying an object of unknown size.** In a run on 8 GiB disks, 17 of 32 stores were down for minutes and the others filled up. The upload of the largest object then tried one full store after another, and each took part of the copy,
  failed, and loaded the bucket to compress it. After 7 minutes it had passed 11 of them, and the run was abandoned. A copy now announces its size, and a full store refuses at once. A unit test covers the refusal; the case was not run again on separate machines.
- Two runs were void. In one, an empty compressed reply could not be decoded. The other used a stale binary.

## What remains

| Loss | Size | Not built |
|---|---|---|
| Workers wait for the stores' first loads | They are idle for about 60% of the first 20 s | Verifying signatures meanwhile, which is 16% of their work. Asking a snap's four inputs until it is ready |
| The object of the largest bucket is loaded and then compressed, on a store that also ingests | It is ready after 84 to 95 s, and replay ends after about 88 s | Compressing it as it arrives, without a cached copy |
| The last segments | A dense one takes a slow core 5 to 11 s | Smaller segments, which change the stored layout |
| Lookups send each key to every bucket | 13 GB, beside 148 GB of uploads | Filters at the worker |
| Clients wait behind lookups and compressions | Their p99 is worse than at 3b8b471 | Reserving a core of each store. [Scheduling the cores](store-scheduling.md) followed |

[Served buckets](served-buckets.md) followed.

A clone has the same tail: 97.5% of it took 31 s, and the proof and upload of that one object took until 62 s.

## Runs of the fourth version on separate machines

`public-cluster.json` has 2M ledgers, 120M transactions and an archive of about 100 GB, on six faulty mirrors. The node has three coordinators and 16 four-core stores, follows a live network, and stores 171 GB.
Machines have 4 GiB for each core. Traffic passed through tunnels that use each machine's own cores, so it was slower than on a real network. Processors differ by up to a factor of two.

The processes were started together, as in [Deployment](../docs/deployment.md), while this command sent 500 requests a second and timed the sync:

```sh
ledgersync sim check --chain chain --archive-url MIRROR --network NETWORK --node STORE,STORE,... --per-second 500 --start-time UNIX_TIME --recorded-only
```

The main comparison used seed 5309, to which nothing was tuned. Commit 46bff07 and the previous version each ran three times, interleaved, on the same 175 one-core workers, and gave one content digest. Cells are the median and range.

| On 175 workers | Previous | Current | Goal |
|---|---|---|---|
| Seconds to synced | 135.4 (134.9-144.6) | **86.0** (78.8-89.6), which is 0.63 times | 0.4 times; then about 70 s |
| GB from the mirrors | 50.3 (50.2-50.7) | 50.8 (50.4-51.7) | 1.1 times |
| Chunks that loaded their state within 10.2 s, including any wait for the stores (one run each) | 14% | 64% | Half, once the stores have the buckets |
| p99 of data queries, ms | 188 (166-195) | **241** (225-332) | 100 |
| The same in the median second | 79 (77-81) | **114** (two runs) | |

The first second is the slowest, at 1.6 to 2.1 s, since requests wait for the cluster to form. Latency includes any backlog of the client. The stores' cores are about 70% busy, and 90% on the busiest store.

The other configurations ran once each, on another set of machines, with seed 2701, to which the design was tuned. Current runs are of commits 0d4b027 to 73d01c3, before the stores [scheduled their cores](store-scheduling.md).
The previous version depends much more on the machines than the current one.

| Workers | Previous, seconds | Current, seconds | Goal |
|---|---|---|---|
| 175 of one core | 204 (195-217; four runs) | **90.1** (89.8-95.2; three runs) | 0.4 times |
| 100 of one core | Not run | **124.7**, which is 1.38 times the row above | 1.4 times or more |
| 44 of four cores | 163.5; 121 on a third set of machines, with another seed | 71.7 | 0.6 times |
| 175, of which 9 are killed after 45 s | Not run | 94.7 | 1.1 times the run without faults |
| 175; the leader and a store that answers lookups are down from 45 to 70 s | Not run | 105.2, with a query p99 of **1,770 ms** in the second of the failure | 1.25 times; 500 ms |

With 32 stores, two partitions, a power loss of all coordinators and one of 16 stores, the sync took 125 s. `sim check` found no violation in its replies, which named 234,112 ledgers. The other stored ledgers were compared only by digest.
