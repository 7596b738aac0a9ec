# Syncing on 200 machines

The system had only run on one machine. This entry records what separate machines showed, in the order found. All
figures are measured unless labelled emulated. The tables are in `docs/performance.md` of commit b07d963. The raw reports are
`multi-machine/runs.jsonl` (one line a run, failed ones included), `soak.json`, `soak-standby.json` and `rates.json`.

## Set-up

Virtual AMD EPYC machines: 175 workers with 1 core, 16 stores with 4, 3 coordinators with 2, 6 mirrors with 8, and one
client with 8 that also ran `sim network`. Every mirror generated the chains itself (85 to 102 s for the standard one).
All processes of a run started at one wall-clock time, on empty directories, and were killed at a fixed later time.
`sim check` sent 500 queries a second throughout.

Traffic ran through tunnels that use each machine's own cores, and that decides most results:

| Plain TCP, no TLS | Rate |
|---|---|
| One store receiving from 175 workers, with or without synced writes | 230 MB/s (187 to 266) |
| One worker sending to 16 stores, its core saturated | 217 MB/s (163 to 284) |

The first guess was 1 GB/s a store and a run of 5 s. At 230 MB/s the 16 stores need 7.1 s for the least possible bytes,
and from 66 workers on they are the limit. About 15% of a busy worker's core was stolen by the host.

Equal runs differ by up to 2.4 s, so two runs of each version show only larger gains. Where the time does not separate
two versions, the table gives the resource that the change saves. The commit moved between series, so compare only
within one. Series 3 and 4 include a DEFLATE encoder that was removed later; it explains their lower worker CPU time.

## Bottlenecks

The first runs took 25.4 s (4 s of it a late start) and 20.2 s at 175 workers, no better than the 21.1 s at 100.

| Change | Evidence before | Own effect |
|---|---|---|
| Relays for hot buckets, and no search of peers before the first watermark (series 2) | One store sent 500 MB/s while the mean was 50. Some snapshots took 17 s. 3,850 bucket requests each asked 16 stores | 90% of the snapshots were loaded after 9.0 and 7.6 s instead of 9.5 and 9.3; history was stitched after 18.7 and 17.9 s instead of 20.5 and 19.0 |
| Second sampling round, and the idle worker with the nearest cached snapshot (series 2, measured together) | 256 even samples leave 100 for the loaded range. The last chunk held the edge of the burst | No gain: history was stitched after 19.1 and 20.4 s. Kept because the last row relies on nearby snapshots |
| A partly anchored range waits for its header walk | Once the tip was two checkpoints past the trusted file, the last range was committed short, held for 2 s, and loaded again after everything else | Three runs of series 2 were unfinished after 21 s for this reason; it did not recur. Not timed alone |
| Take-over of a lease that is still loading (series 4) | Splits at 10 s were still loading at 15 s, after their neighbour had finished | 17.0 and 18.8 s, against 17.3 s in series 3: no visible gain. It makes the last row safe |
| Upload window (series 4) | See the next section | 16.9 and 19.3 s: neutral without a cap |
| No copy of a segment that is still uploading (series 4) | A second replica that took over 1 s was also copied, to the slowest store | Stores received 31,530 MiB instead of 32,700, and query p99 was 0.87 and 0.97 s instead of 0.94 and 1.38 s. 17.3 and 19.3 s |
| Expect faster loads once most workers are idle (series 7, alternating) | From 98% to the end took 4 s with 165 workers idle, because the load time had been measured during the start | 16.3, 16.7 and 16.5 s against 16.8 and 17.1 s, for 70 more leases and 1% more mirror bytes. `sim model` shows no change at 48M ledgers |

Tried and rejected: workers fetching snapshots from the mirrors, to relieve the stores. It took 21.6 s against 17.3 s,
and 25 GB from the mirrors against 4.2. The queries cost 1 s (16.3 s without them) and a fifth of the stores' CPU time,
because a lookup by hash or account goes to all 16.

Start-up was expected to dominate and does not: the first lease is out after 0.7 to 1.7 s, the election included. Of
16.5 s, 1.5 are start-up, 4.5 are snapshots (80 MB for each of 175 workers, which then has 3 s of replay), 7 are
uploads at the stores' full rate, and 3 are the tail. The stores receive little until the snapshots are loaded.

## Congestion collapse

With each store's link capped at 320 Mbit/s and 50 workers, `sim model` had predicted 50.0 s. The run was not synced
after 72 s. Each lease had 32 segments in flight, so each store had 200 connections. Packets were dropped, uploads
reached their 3 s stall timeout and were sent again, store sessions timed out 41 times, and the coordinator added copies.

| Version | Sent by workers, MiB (28,000 needed; includes TCP retransmissions) | Result |
|---|---|---|
| 32 uploads a lease | 40,883 | 98% after 72 s |
| Window from 1 to 32, halved by an upload over 1 s | 33,453 | Not synced after 66 s |
| And no copies during uploads | 35,524 | 96% after 60 s; 4 session timeouts |
| The same, given more time | 35,042 | 99% after 65 s, synced after 75.1 s: 31 segments waited behind one upload |
| Window from 2 to 32, the present code | | Not measured under this cap |

The prediction is a third too low. The model has no packet loss, and the snapshots took the first 10 s.
With 4 uncapped stores the time fell from 54.1 to 43.0 s between series 1 and 7, all changes together.

## Faults

No fault needed a fix; `docs/performance.md` of commit b07d963 has the table. From the coordinators' logs, a new leader was ready 0.7 s
after a kill, 1.7 s after a pause and at most 2.7 s after a partition. After the power loss on all stores and
coordinators, the first status showed ledger 228,095 against 226,047 in the last one before.

## Following

The dense node followed for 26 minutes with two workers, not the intended 30. Series 8 ran at the same time on other
stores and coordinators, and shared the mirrors. A store's memory looked like a leak for 20 minutes. A heap profile
showed 509 MB live, nearly all of it the ledger cache at its limit; the rest is the collector's headroom.

## Mistakes in the measurements

- The first kill and pause of the leader did not fire, because the script compared a host name with the leader's name.
  The unchanged epoch showed it. Both were run again, and the first two count as runs without a process fault.
- Several runs had too little time, and appear as unfinished. The first run with a replaced store gave the right digest,
  but its check was cut off.
- One worker machine was lost before series 7, whose runs therefore had 174 or 99 workers until it was replaced.
- In series 8 the cap came 34 s late. It missed its run, which became a plain one with 50 workers, and hit the next.
- The full check of the standard chain was cut off at 79%, so it gave no verdict. That run synced in 22.4 s, with faulty
  mirrors and 9 killed workers, on the store machines of series 8. Its worker usage covers only 7 machines.
- The three runs at 174 workers in series 8 were 4 s slower than in series 7. The stores were other machines, the code
  was newer, and one mirror's cores were taken by a check. Which of these mattered was not separated.
- The full check read 2,400 ledgers a second over the network, 13 minutes a run. It now reads 8 checkpoints from each
  store at once (10,000 to 13,000 a second), and `--recorded-only` checks a run's recorded replies in 8 s.

## Second round: snapshot distribution

Series 9 of `runs.jsonl` has these runs, on new machines of the same sizes. The code had meanwhile stopped storing
transactions files, so the stores received 25.7 GB. Equal runs again differ by 1 to 2 s. Each row includes those above it.

| Change | Evidence before | Seconds to synced, 175 workers |
|---|---|---|
| None, but the smaller segments | | 19.2 |
| Chunks cut by snapshot size (`scheduler.md`); buckets streamed through a tree of relays, as MinLZ | A worker idled until the origin had verified a bucket and its relay had copied it. 175 workers inflated the same gzip | 16.5, 14.4; 78% after 18 s beside a degraded store |
| Congested stores are ranked last | The host took 1.6 of one store's 4 cores. Every window filled with uploads to it, and all 16 received half as much | 15.0, 14.2, over 15.4 |
| Uploads under 256 KiB bypass the window; an empty ledger counts as 0.8 operations instead of 0.5 | The last chunk was often a nearly empty one, with two uploads of 100 KB in flight | 15.1, 15.6, 15.0: no gain, the late snapshots now came last |
| Large uploads wait for a large bucket | A relay's one incoming connection competed with 50 uploads and got 5 to 10 MB/s | 14.9, 14.1, over 15.6 (measured before the row above) |

- Streaming and MinLZ, measured together with 6 workers and 2 stores: all snapshots were loaded after 3.6 s instead of 6.2.
- The delay of uploads does not show in the totals. It was kept because the snapshots were loaded after 7.7 to 8.8 s in its three
  runs, against 9 to 11 s in most others, and the dense chain took 33.7 s against 35.0.
- With the degraded store, which had partly recovered, the ranking gave 15.4 s against 17.0, in one run each.
- A request no longer counts as stalled for 15 s while its store answers others, and a store abandons a bucket only if none of
  its fetches advances. With two stores capped at 320 Mbit/s, both links then stayed full of needed bytes even before this
  change, so its own gain is not known.

Tried and rejected:

| Option | Result |
|---|---|
| 4 or 16 requests a relay instead of 8 | 16.8 and over 16.6 s; 14.1 and 14.5 s. More copies cost the stores CPU time; fewer changed nothing |
| One relay for each group of neighbouring chunks (commit 2468b71) | Stores send between 0.7 and 2.0 GB by hash, and 0.7 to 1.7 this way. All three runs took over 15.8 s, and dense over 36: a slow store delays every bucket of its 11 workers |
| 125 workers instead of 175 | 14.1 s. The stores are the limit, with 560 core-seconds on 64 cores, half of them in the tunnels |

The first version of streaming aborted a response before its header was sent, so the client could not tell that a second
request was worthwhile. The test with a truncating mirror found it.

## Final measurements

Series 10 has the runs behind `docs/performance.md` of commit b07d963, on a third set of machines, and `soak-standby.json` the soak. The plain
TCP rates were not measured again. `bench --floor-only` gave 250 to 265 core-seconds with MinLZ, and 346 to 365 with deflate.

- The first three runs at 175 workers took 16.9 to 20.8 s, while the host took 0.6 to 1.7 cores from two stores. Both machines
  were replaced. One replacement lost 0.8 cores too, and the runs took 15.0 to 15.5 s. Both sets are reported.
- One store received 125 to 165 MB/s in four runs on two machines, against 250 in series 9, with as many cores busy. One run without
  queries was hardly faster. The code and the machines had both changed, and the cause was not separated.
- With the links capped at 400 Mbit/s, 99.9% was done after 48 s, and second replicas then trickled over idle links for more than 14 s. A
  connection that had lost many packets presumably kept a tiny congestion window. At the end of a chunk, an upload is now
  cancelled and repeated once after 3.5 s plus its time at 4 MB/s. The one capped run after that had a tail of 2 s.
- The power loss on all stores and coordinators cost 23 s, against 9 before. It came while snapshots were loading, and workers
  fetched 2.4 GB more from the mirrors.
- `slow-engine` on one machine now fetches 1.14 times the needed bytes instead of 1.03. The first division assumes this engine's
  speed, so it overrates snapshots for a slow one, and later splits correct that. The model had predicted 2% more bytes.

Mistakes:

- The run with faulty mirrors alone is invalid. It started while the stores of an aborted dense run still answered on the
  same ports, and its check reported their replies as violations. The hash that it rejected is that of ledger 2 of the dense chain.
- The checks of the recorded replies were cut off in five runs without faults. Their digests were right.
- Several runs began 2 to 6 s late, behind the deletion of the previous one, or had too little time. Two worker machines were lost.
- The first start of the emulated run failed on a port that was in use. In the second, the leading coordinator started 10 s after the
  clock, which the 929 s leave out. It overlapped the full check of the standard chain, the soak's and six other runs.

## Third round: capped links and one-core workers

Series 11 has the experiments, and series 12 the runs behind `docs/performance.md` of commit b07d963, on a fourth set of machines. The stores wrote to the root disk,
which is faster than the disk of the earlier series, so compare only within these series. Each run began after all machines had deleted the previous
one, and ended when it was synced. All gave the same digest, read at the last generated ledger. It equals the earlier series' one ledger before.

### Where the time went

With 35 workers and 16 stores capped at 250 Mbit/s, the run took 72 s against 50 for its segments alone:

| Loss | Cause |
|---|---|
| 7 s | The links carried 87%. About 140 uploads queued unevenly at 16 stores, and a store counted as congested only from 1.5 times the mean plus 12 |
| 7 s | Snapshots. Hashing gave some stores 350 MB to send and others 40, and nearly every snapshot has a bucket on a busy one |
| 6 s | Other inbound bytes: buckets from mirrors and relays, and the queries' traffic between stores |
| 2 to 8 s | The tail. Once, a small upload hung for 8 s, and its chunk could not go on because later segments kept their share of the upload budget |

Ten one-core workers took 83 s: 415 core-seconds in user mode, 96 in their system calls, 153 in the tunnels and the kernel, 131 stolen and 33 idle.
So the work itself costs the same as on one machine, and signature batches and `GOMAXPROCS=1` are not the cause. Nearly all the rest, stolen time
included, grows with the bytes sent. The mean packet had 20 KB of a possible 60, because `crypto/tls` writes each record by itself.

### Changes

| Change | Alternating runs | Before, s | After, s |
|---|---|---|---|
| 256 KiB of TLS records in one write | 25 workers. The "after" includes the last two rows, which address saturated stores | 35.0, 33.4, 33.0 | 32.5, 31.3, 32.4 |
| The first store forwards the second replica | 25 workers | 32.5, 31.3, 32.4 | 28.0, 27.3, 29.5 |
| Congested from 1.1 times the mean plus 2 | Capped at 250 Mbit/s, not strictly alternating. The links carry 95% | 71.7, 72.6 | 67.0 (1.2 times), 66.7, 66.5 |
| A finished upload frees its budget at once | Not timed alone; it removes the hang above. The last two runs of the row above include it | | |
| All together | Capped at 450 Mbit/s; the last two pairs with 9 stores | 67.3, 80.6, 77.2 | 59.4, 64.5, 71.1 |
| All together | 175 workers | 13.8, 15.0, 13.9 | 14.8, 14.1, 13.8 |
| All together | Dense, 175 workers | 37.3, 33.8 | 41.3, 34.7, 35.0 |

Dense was slower in both pairs, though within its spread. Its segments are so large that a worker has one at a time, so it forwards three
quarters of them although the stores are busy with snapshots. That may cost it a second; it was not separated.

Tried and rejected:

| Option | Result |
|---|---|
| 2 or 4 requests a relay instead of 8, with capped links | Snapshots were loaded no sooner. The imbalance comes from large buckets that few workers share |
| The coordinator allows forwarding below a mean of 6 or 12 uploads a store | 68.5 and 70.6 s under the cap, against 66.7 without forwarding: the queue is at the workers, which the stores do not see. The worker's own backlog gave 66.5 |
| That rule in addition to the backlog, and none while most chunks load | 16.2 and 13.3 s at 175 workers, against 14.7 and 14.5 without it. Never committed |

The floor fell too. `bench --floor-only` on three worker machines gave 189 to 210 core-seconds, against 257 on the mirror machines with all their
cores busy. A worker now has to send each segment only once, and a store received 289 MB/s. The goal for 10 workers thus went from 58.7 to 40.7 s.

Mistakes:

- The first three runs at 175 workers, and one each at 100, 50 and dense, had a store that lost up to a core to its host. It was replaced, and both sets are reported.
- A store machine was lost during the capped runs. Each later run waited a minute for it, so the next series started before that one had ended. Its four
  runs are marked invalid and were repeated, except one of the old code and a second one with 10 workers.
- The faults were not run again on separate machines. With forwarding, four store fault scenarios passed on one machine, with their load raised to
  20 transactions a ledger so that segments exceed 256 KiB.

## Not solved

- The goal of 1.5 times the floor plus 3 s is missed with 16 stores at every size. Up to 50 workers, their cores are saturated: besides the floor they
  pay for applying transactions, indexes, merges, TLS, receiving, and stolen time. Above that, the floor counts neither the 17 GB of snapshots that
  the stores send nor the queries, and 175 workers are no faster than 100.
- Dense takes 35 to 41 s against a floor of 7.6. Its 60 GB of snapshots take 22 s, and its slowest segment 12 to 15 s of one worker. Workers that
  pass buckets to each other would relieve the stores; that was not built.
- Snapshot buckets load the stores unevenly, and one slow store delays every snapshot.
