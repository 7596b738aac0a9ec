# What status says about a sync

## Time left

The estimate was a moving average of 3 s over the committed share, and gave 193, 331, 128, 198 and 86 s within 22 s. After a restart it counted
the stores' inventories as progress: 130,000 ledgers a second. Inventories are now left out, and the rate is that of the last half of the leadership.

Measured by polling status four times a second on a 200,000-ledger chain behind six capped, faulty mirrors, with 3 to 16 workers (39 to 63 s a run).
The figure is the share of the samples, from a fifth of the work until 3 s before the end, that are within 25% of the true time.

| Estimate | Mean of 7 runs, recomputed from their traces |
|---|---|
| Last half | 50%. Too long: snapshots take the early bandwidth, and later work does not repeat them |
| Last half, a loading chunk's time counted at 70% | 74% |
| **Last half, counted at 50%** | 82% |
| Last two thirds, counted at 50% | 84% |
| The same discount, fading with the progress | 69 to 78% |
| Loading not counted at all (3 earlier runs) | 0 to 56%, too short |

The weight was fitted on three runs of another seed; these seven came after. As built they scored 20, 71, 86, 94, 98, 100 and 100%. In the worst, the
last fifth ran at half the rate, and the estimate was up to 63% short. On a machine whose other load halved during a 14 s run, no sample was within 25%.
So the goal of 25% holds for most of most runs, not for all.

### Work in bytes, and a model of the tail

On other chains that estimate showed about half the real time. Traces of 15 syncs (five measurements a second, 35 to 126 s, behind three mirrors that
were capped at the server, capped by `max_mbit_s`, or uncapped) showed two causes:

- **Fees misjudge cost.** On `public.json` to ledger 250,000, the last fifth of the estimated work took 45% of the time, and twice the bytes for its size.
  Cheap chunks end first, so the early rate is always too high.
- **The tail.** Chunks that are split near the end each load a snapshot. That took up to a third of a run, and the weight of 50% hid it further.

The score is again the share of samples within 25%, from a fifth of the work until 3 s before the end, as the mean over the runs.

| Estimate, recomputed from the 15 traces | Work from fees | Work from sizes of transactions files |
|---|---|---|
| The previous one | 39% | |
| Recent throughput, times a fitted factor | 39% | 52% |
| Replay time divided by the workers, plus a multiple of a load's time | 42% | |
| Plan: the earliest end if a worker loads a snapshot before it helps the slowest, with each chunk's own rate | 53% | 62% |
| Geometric mean of the throughput and the plan, with one rate for all chunks | | **67%** |
| The best sum of three terms with fitted weights; not chosen, since one term grows with the elapsed time | 60% | 74% |

Wrong guesses: that each chunk's own rate would correct the fees (it does not see the cost rise within a chunk, and adds nothing once work is in bytes), and that the
first version would hold on new runs. On nine of them it scored 51% (the previous estimate 30%), and was 1.3 to 1.5 times too long where loads and replay
shared a server's cap. There the bandwidth of a finished load goes to replay, so the remaining input over the mirrors' bandwidth now replaces the throughput. On 23 traces
that raised 60% to 67%. It is worse under `max_mbit_s`, where each worker has a fixed share, and is not used there.

The following 13 runs came after the last change. The previous estimate was recomputed from the same traces. All ran on 4 cores of a machine at a load of 50 to 150, except the last.

| Chain | Limit | Workers | Seconds | Previous: score, median ratio | Now |
|---|---|---|---|---|---|
| `public-small` | Server's cap | 5 | 63 | 15%, 0.57 | 71%, 0.80 |
| `public-small` | `max_mbit_s` | 3 | 75 | 15%, 0.59 | 44%, 0.77 |
| 100,000 ledgers of payments | Server's cap | 4 | 88 | 95%, 0.91 | 69%, 0.88 |
| The same to 95,000 | Server's cap | 10 | 97 | 77%, 0.86 | 74%, 0.90 |
| The same | `max_mbit_s` | 4 | 95 | 52%, 0.77 | 95%, 0.86 |
| The same, `--remote-level 6` | Server's cap | 6 | 81 | 91%, 0.86 | 94%, 0.87 |
| `public` to 240,000, `--remote-level 6` | Server's cap | 6 | 91 | 14%, 0.56 | 56%, 1.21 |
| `large-state` to 20,000, `--remote-level 6` | Server's cap | 4 | 87 | 69%, 1.14 | 67%, 1.15 |
| `public` to 262,000 | CPU | 4 | 39 | 25%, 0.66 | 100%, 1.01 |
| `public` to 265,000, `--remote-level 6` | CPU | 4 | 43 | 30%, 0.71 | 99%, 1.14 |
| `large-state` to 18,000 | CPU | 4 | 29 | 92%, 1.01 | 95%, 0.88 |
| `large-state` to 22,000, `--remote-level 6` | CPU | 4 | 40 | 99%, 0.96 | 99%, 0.92 |
| All of `public`, on 32 shared cores whose load rose from 33 to 91 | CPU | 12 | 68 | 0%, 0.57 | 8%, 0.60 |

The mean rose from 52% to 75%. **The goal of every sample is still missed.** Behind capped mirrors the rest is the number of future splits, which the leader cannot know;
the best fitted sums reached 70% there. Runs of hours, in which the tail matters less, were not measured.

### On separate machines

On `public-cluster.json` with 175 workers that estimate was never within 25%, and reached 0 with 20 to 33 s of 95 to go. There were two causes.

- **Work was counted twice.** It was the committed segments plus each lease's ledgers between `uploaded` and `replayed`. But `uploaded` waits for the slowest upload, such as that of a segment
  whose object a store is still compressing, while later segments are committed. In the worst run, about a quarter of the work was in both terms.
- **Segments are indivisible.** With the count corrected, the estimate was still 8 to 14 s short throughout. Most of that is the end, in which workers are idle while the last segments, of 3 to 8 s each, finish.

The status samples of those runs have too few leases to recompute a forecast. So each lease was reconstructed from the logs of the leader and the workers, with progress in
proportion to its machine's user time, and with no waits for mirrors or stores. Their share of the work follows the real one within about 0.03. Those columns are therefore **emulated**.

| Run | Workers | As shown | Counted once | And with the tail |
|---|---|---|---|---|
| Three that the tail was chosen on | 175, 175, 100 | 0, 0, 68% | 15, 21, 63% | 89, 87, 98% |
| 9 workers killed | 175 | 0% | 26% | 92% |
| Four cores each | 44 | Not sampled | 95% | 95% |
| `--remote-level` 6; 8 | 175 | 28%; not sampled | 67; 36% | 100; 97% |
| Two of earlier commits | 175 | 0, 48% | 0, 39% | 27, 89% |
| The leader and a store fail | 175 | Not sampled | 0% | 21% |

The seven runs after the first row rose from a mean of 38% to 74%. If their chunks had waited for 30% of the time, it would be 71%.

| Tail | Result |
|---|---|
| The mean time of a snapshot load | 85 to 93% on the three, but 14 to 52% behind capped mirrors, where an idle worker's bandwidth goes to the others |
| A plan with each chunk's own rate | 55 to 95% on the three |
| The largest segment | 89 to 98% on the three; 36 to 97% behind capped mirrors |
| That, times the share of the time in which chunks compute | The same on the three. Nine new runs on one machine fell from 82% to 72%, and one with 23 large segments to 5% |
| **That, times (n-1)/(n+1) for n chunks, and at most the end of the longest chunk** | Those nine: 79%, recomputed |

Eight further runs on four cores of a loaded machine came after the last change. They lasted 41 to 110 s.

| Limit | Counted once, recomputed | With the tail, as shown |
|---|---|---|
| Server's cap | 88, 100, 47% | 85, 67, 61% |
| `max_mbit_s` | 65, 49% | 61, 52% |
| CPU | 98, 100, 94% | 96, 91, 86% |

So the tail costs 5 points on one machine, where a finished worker's cores go to the others, and gains 36 on separate machines. **The goal of every sample is still missed.** Behind capped mirrors the
error remains the future splits, whose loads took up to a quarter of a run each.

All of `public` on those cores took 199 s, and scored 99%. A clone of `large-state` on four cores took 144 s, and every sample was within 25%. The clone on separate machines had none, because half of its time was one object of 3 GB, which the estimate does not see.

### Pauses

A pause of 60 s counted as slow progress: 4 ledgers a second. Time in which neither work nor bytes advance for over 5 s is now left out of every window, and meanwhile
the rate is unknown. After a pause of the leader itself, 5 s more are dropped, since reports that had queued arrive at once.

## A failing mirror

Any received byte cleared a mirror's failure, so one that reset every reply stayed green. The first fix required that half of the requests fail. A real run refuted it:
the pool resumes a reset transfer, so 964 requests gave 65 errors and no file. Now three errors without a completed file or piece keep the mark.

## The limit

Workers report the time that their chunks wait for input, snapshots and uploads, and compute; stores divide the time of an incoming segment between
reading it and the rest. The largest of the last 10 s is the limit. Snapshot time counts for the mirrors unless stores serve it without fetching, so a load
from a fast local mirror that is bound by the CPU is still shown as `mirrors`.
