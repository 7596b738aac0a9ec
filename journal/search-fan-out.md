# Searches on many stores

**Problem.** Every search asked every store over HTTP/2, and merged all coverage again after each reply. A found transaction cost 48 stores 15 times the CPU time that it cost 4. The goal was three times.

## Method

Real processes on 11 shared cores, whose machine had a load of 80 to 430. The chain has 1M transactions in 391 segments, with two replicas. 32 clients send requests with uniform keys to all stores.
Cells are the stores' CPU ms for one request, less their idle rate: the median of three runs of 2 to 4 s. Runs differ by up to a third. Each balance and history reply was compared with the first reply
to the same request, over all sizes and over the last three rows. 200 balances equal those of ad0d03ff, apart from the authorization of pool shares, which was corrected since.

| Version | `getTransaction`, 4 and 48 stores | The same by REST | Past balance | History page of 20 |
|---|---|---|---|---|
| ad0d03ff | 1.42; 20.9 | 0.95; 19.0 | 5.2; 35.0 | 17.7; 122 |
| A cover of the stores, frames, one merge, with a fixed hedge delay | 0.90; 8.1 | 0.63; 4.9 | 3.9; 16.1 | 18.9; 74 |
| And an adaptive hedge delay, ledgers in frames, and format 3 | 0.78; 6.3 | 0.51; 4.2 | 2.2; 10.0 | 9.4; 22.2 |
| And shards | 0.78; 2.6 | 0.51; 1.8 | 2.2; 4.4 | 9.4; 13.4 |
| And excerpts for balances and history | 0.66; 2.6 | 0.43; 1.7 | 3.1; 3.3 | 6.5; 8.6 |

Balances and history meet the goal, with 1.1 and 1.3 times. **A found transaction misses it, with 4.0 times.** It takes two calls, whatever the number of stores. A ledger by its number,
which takes one call and no search, has 0.53 and 1.94, or 3.7 times. So the rest is the cost of waking 48 mostly idle processes on a few cores. When two stores get all requests, the medians are
0.49 and 1.45 for `getTransaction`, and 0.45 and 0.95 by REST. Separate machines were not measured.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whom to ask | One store of each replica group; a cover of the coverage that peers last reported | The coverage. It is exact during repairs and moves, and needs no leader. Dropping redundant peers in an order that depends on the asking store spreads the load |
| Batching | Wait for further searches; write whatever has accumulated | No waiting. With the load spread over 48 stores, two searches rarely meet, so batches could not have met the goal |
| Transport | HTTP/2 calls; an HTTP/2 stream; `net/rpc`; frames on an upgraded connection | Frames. A stream keeps the goroutine handoffs of HTTP/2, and `net/rpc` blocks the caller on a paused peer. A call still costs about 0.13 ms here, against 0.4, in a flat profile |
| Hedge delay | 25 ms; the mean reply time plus four deviations | The second. Under load every reply took over 25 ms, so each search asked all stores after all |
| Partitioning by key | Workers upload each run's slices to their owners; owners copy their slice after the sync | The copy. It costs the sync nothing, and is a cache, so placement, repair and the watermark do not know of it. Reading it needs the usual proof of coverage |

The guess had been that a cover and cheaper calls would suffice. A cover is still over half of the stores, and left a factor of 8.

The shards of 48 stores took 51 MB, which is 4% of the node, and about 10 core-seconds to copy, connections included. They have one copy, so the keys of an absent store are searched by the cover.
A change of the members copies them all again. Rendezvous hashing would copy less, but slices would not be contiguous in a run. Lists and holders are not sharded.

The simulator's campaign passed 68 of 68 runs with shards from two stores on.

## A frozen zone

12 stores in three zones, 100 requests a second at the other two, each zone paused in turn. No search failed. The slowest balance, history page or found transaction by REST took 92 ms.
Replies that need the voters took up to 1.3, 5.4 and 2.9 s, and 53 of them failed in the second case; that wait is in the consensus.

A search that needs a silent store is refused after 5 s. Such requests would hold the query memory, so once a peer has been silent for that long, the next ones are refused within 1.2 s.

## A gap

"Newest change" of an exact key needs only the ledgers from that change on. An account's trust lines are not exact keys: a line that was last changed in the gap would be missed.

| Option | Result |
|---|---|
| Refuse | Every balance fails for a gap of any age |
| Require coverage since the account's creation | Old accounts, which exchanges have, still fail |
| **Compare the signers, trust lines, offers and data entries found after the gap with `numSubEntries`** | Exact. An account with a dormant line, or an older offer or data entry, is still refused |

Counting offers from the index alone was wrong on review: a store omits an offer that it has seen removed, so another store's creation would count. They are read instead.
A statement also needs the lines that were removed within its range, so it accepts only a gap before that.

The watermark stops during a repair, so readiness cannot keep its limit of 12 ledgers. It allows a day, which a first sync exceeds until its end.
