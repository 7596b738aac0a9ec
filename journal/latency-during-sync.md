# Queries during a sync

## Problem

On 175 workers and 16 four-core stores, `sim check` at 500 requests a second saw a median of 28 to 145 ms and a p99 of 885 to 1,595 ms. The release had 35 and 470, and the goal is a p99 of 100.
One percentile could not say why, so `sim check` now lists the latency by kind, store and period, and a store has the histogram `read_wait_seconds`. All figures are measured.

## Causes and changes

| Cause | How it was found | Change | Its own gain |
|---|---|---|---|
| A slow store stayed in the plans of searches, and its replies raised the hedge delay of all | Reading the code | Each peer has a moving mean. Reads prefer a holder that is twice as fast, and one probe a heartbeat measures the slowest again | On virtual time, no read waits for a store that is 20 ms late. Not measured alone on real machines |
| Searches of 1 ms and derived files of 50 ms shared one hedge delay | The same | One estimate for each size of call | Not measured alone |
| While a planned peer was failing, even the search of one ledger asked all stores | The same | Three stages: the plan, the other known holders, the rest | See the 48 stores below |
| A read of the watermark first waited for the end of the one in flight | The same | Up to four are in flight, 2 ms apart | Not measured alone |
| "Not found" was a search and then a quorum read | The same | They overlap while the node syncs | Not measured alone |
| Transactions and results files decoded the meta too | A profile | `ReadArchiveRecords` skips it | Core-ms of a results file: 45 and 40 before, 19 and 17 after. The release has 17 to 18 |
| A worker that starts from stored segments needs dozens of buckets, and the stores derived them all at once | Profiles of the slowest seconds: 46% of the stores' time | One derivation a core | Below |
| Each peer's pipeline held the priority credit of one query for as long as it was connected | Reading the code | Credit is taken for each read | A four-core store with 12 peers runs 16 uploads again, instead of 4. That is for the sync, not for queries |
| A live ledger of 256 KiB or more queued for credit behind one upload of every worker | The same | A follower's short segment needs none | Not measured; generated ledgers are smaller |

## On one machine

Four stores share two cores, and eight workers sync 2M transactions while clients send 100 requests a second. The machine had a load of about 100. Three alternated runs each:

| Derivations of buckets | p99 of data queries, ms | Slowest second | Seconds to synced |
|---|---|---|---|
| Unlimited | 146; 1,321; 283 | 599; 3,000; 621 | 35.0; 24.5; 33.7 |
| One a core | **15; 20; 22** | 118; 154; 90 | 29.7; 22.8; 32.9 |

Before that limit, the p99 in the second of a kill of the raft leader was 106 ms, and that of the leading coordinator was under 42 ms (one run each). A raft leader that is paused or cut off still costs the reads that need a quorum
[1.25 to 2.5 s](consensus.md), which misses the goal of 500 ms.

In one sync with five workers, four live ledgers were durable after a median of 387 ms and at most 1,143 ms, which misses the goal of 1 s. That run was not examined; earlier, the slow ones were those
[during the follower's catch-up](following-endpoints.md#live-ledgers-during-a-sync).

## On 175 workers

Commit ee3050f5 has every change above but the limit of derivations and the credit of live ledgers. It also has other work on the sync, and the clients had a machine of their own, so the gain is not that of these changes alone.

| Run | Seconds to synced | Data queries: median; p99 | `/healthz`: median; p99 | Mean quorum read, by store | Mean small call, by store |
|---|---|---|---|---|---|
| First | 103 | 27; **198** | 6; 61 | 13 to 39 | 7 to 21 |
| Second, with warm mirrors | 85 | 42; **278** | 7; 116 | 17 to 75 | 9 to 41 |

**The goal is missed.** `/healthz` is one round trip and no work, and its p99 alone is 61 to 116 ms: the traffic passes tunnels on the stores' own cores, of which the host took 12 to 15%.
About two thirds of the data queries need a quorum, which makes three round trips, and nearly every kind has a p99 near 200 ms in the first run. The store that lost most of its time had 735 ms in the second run, and the best had 158.
The longest pauses of the garbage collector were 16 to 98 ms, in 17 to 33 collections a store. Retries for marks were rare: at most 41 in a store's 2,800 queries.

Not built:

- **Voters by latency.** They are the first five stores by name, and included the two slowest. A majority then needs both of the other followers.
- **Links without HTTP/2.** In a trace of 3 s, goroutines of the raft leader waited 4.1 s in all for a thread, over a third of it in handoffs of the links. That is a few ms of a quorum read (estimated).
- **One round of heartbeats for the reads of several stores.** It would save the leader CPU time, and add a wait.

## A found transaction on 48 stores

The method is that of [searches on many stores](search-fan-out.md), with 312 segments. Cells are the stores' core-µs for one request, in three alternated runs.

| Request | 4 stores | 48 stores | Ratio of the medians |
|---|---|---|---|
| By REST | 386; 416; 444 | 1,152; 1,186; 1,197 | **2.9** |
| `getTransaction` | 622; 582; 653 | 1,845; 1,951; 1,939 | **3.1**, against a goal of 3 |

`getTransaction` always asks the voters, and at 48 stores two requests rarely share a round.

## Excerpts on a slow disk

An excerpt reads about a dozen pages, each of which names the next. `fadvise` hid that only where the page cache helps. With 60 or 700 ms for each read, the scripts of balances and statements no longer ended within 140 s.

| Option | Verdict |
|---|---|
| Always read the block up to the ledger | Not built. It copies about ten times the bytes of a cached excerpt |
| Map the file | Not built. A fault on a blocked disk would stop the garbage collector, and so the store |
| **After a read of over 80 µs, the next one gets all that the excerpt may need** | Kept, and `fadvise` is gone there. A slow disk is waited for twice. The scripts take 50 and 49 s |

## Uncached reads

One store on two cores of the loaded machine, with a cache of 16 MiB, at the dense end of a chain of 1M transactions. Cells are core-ms, in three alternated runs. The profiler ran only beside this version.

| Request | ad0d03ff | This version | Goal |
|---|---|---|---|
| One ledger | 0.66; 0.63; 0.74 | 1.23; 1.07; 1.38 | 1.25 times: **missed**, at 1.9 |
| `getLedgers` of 10 | 5.3; 5.3; 5.5 | 9.6; 10.6; 10.7 | The same, at 2.0 |
| A transactions file | 25.6; 26.8; 26.6 | 29.8; 30.1; 32.1 | |
| A results file | 17.8; 17.4; 18.2 | 16.7; 20.3; 20.2 | |
| 50 payments under `/horizon` | | 8.7; 9.0; 10.2 | 4.8: **missed** |

Decoding is half of a whole ledger's time, and its profile is flat, so the goal needs a decoder that is about four times as fast. A page of payments is 35% reads of pages, 25% decoding, mostly of airdrops
of 100 operations, and 15% JSON and its input.

## Wrong guesses

- **That small savings would add up for payments.** Skipping the operations that lack the account, reusing goroutines, and clearing only the used scripts gave 8.5 and 8.6 ms against 9.8 and 8.4, which is within the noise.
- **That writing a call on the caller's goroutine would make it cheaper.** 48 stores took 1,804 to 2,491 µs with it, and 1,878 to 2,375 without. It was not committed.
- **That every slow peer could be probed, and every slow search could overlap a quorum read.** On a saturated node all are slow. Removing both, together with the stages, took a lookup by REST on 48 stores from 2,259 and 1,647 µs to 1,307 and 1,194.
- **That the collector was the cause.** One overloaded core showed pauses of 300 ms, but they followed from the runnable derivations.
