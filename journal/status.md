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
So the goal of 25% holds for most of most runs, not for all. A model of the remaining snapshot loads would be the next step.

## The limit

Workers report the time that their chunks wait for input, snapshots and uploads, and compute; stores divide the time of an incoming segment between
reading it and the rest. The largest of the last 10 s is the limit. Snapshot time counts for the mirrors unless stores serve it without fetching, so a load
from a fast local mirror that is bound by the CPU is still shown as `mirrors`.
