# Replica groups and zones

## The problem

Release ad0d03ff hashed each segment over all stores, so every pair of stores shared segments. With 2 of 15 stores down, 0.9% of the
ledgers had no copy, and that refused every balance, history and "not found" and stopped the watermark. Nothing knew of zones. The
balancer counted segments, filled one store at a time, and did nothing during a sync, so a full node stayed stuck after a store was added.

Three things were needed from one mechanism: few fatal pairs and none within a zone, shares that follow capacity, and little movement when
stores come and go. A slow store also had to keep getting less, which the credit of `flow-control.md` gives.

## Options

| Option | Verdict |
|---|---|
| Rendezvous hashing with a zone rule | Survives a zone, but two thirds of all pairs stay fatal, and a search must ask every store |
| A hash ring whose neighbors are a group | Stable without zones. With zones the ring must alternate them, and one added store shifts the rest |
| A function of the present stores: McNaughton's wrap-around rule over capacities | Exact weights, distinct zones, at most one group for each store. One added store changes nearly every pair |
| Groups inferred from the inventories by each leader | No state, but the weights of overlapping groups cannot be recovered, so a failover would move data |
| **Keep the valid groups, dissolve the few that block a better plan, and apply the wrap-around rule to the unused capacity** | Built. The record has the groups as indexes, about 25 bytes each |

No segment is bound to a group by its hash. A worker takes the first group that grants credit, and a segment is in place if its holders are any group.
So flow control is unchanged but for its unit, and a change of the weights moves nothing until a store is a quarter off its share.

The same function runs twice. *Home* groups are planned for the stores that are expected to stay. *Upload* groups are planned from them for the stores that
are writable now. Skipping the damaged groups would have been simpler, but with two replicas it idles half of the surviving stores, and with three it leaves no group.
When the absent stores are given up, the home groups become those upload groups, so what was written meanwhile stays.

| Stores | Groups when planned at once | When added one at a time |
|---|---|---|
| 48 in three zones, 2 replicas | 24 of 1,128 pairs | 36 |
| 48 without zones | 24 | 47 |
| 15 in three zones | 15 of 105 | not counted |

## Measurements

All with real processes and a chain of 2M transactions, on a machine with a load average of 100 to 400.

| Zone lost for good at 50% of a sync (emulated replay; 9 workers, 6 stores, two runs) | Seconds to synced | Queries failed for | Copies restored after, with a `store_timeout` of 20 s |
|---|---|---|---|
| None | 96.0, 96.8 | | |
| Killed | 118.7, 118.3 | 0.7, 1.0 s | 20.9, 21.1 s |
| Frozen | 129.0, 116.6 | 3.5, 1.6 s | 24.9, 22.5 s |
| Cut off | 122.9, 118.9 | 2.9, 2.9 s | 23.5, 23.5 s |

Losing a third of the workers halfway alone costs 1.25 times. Three full disks of 330 MB were synced 12 s after one large store was added (measured once).
For the changes of size below, each store had its own network namespace and a link that `tc` limited each way. The rate is the bytes that had to move, over those that the links of the smaller set of stores could carry meanwhile.

| Build and link | 4 to 12 stores | 16 to 6 stores |
|---|---|---|
| Segment format 2, 2.5 GB, 80 Mbit/s, one run | 82% | 73% |
| Format 3 and index shards, 1.4 GB, 48 Mbit/s, two runs | 62%, 68% | 64%, 63% |

The second row misses the goal of 70%. The busiest links were about 90% used, so the loss is bytes that need not have moved, and uneven shares. Going to 12 stores made 1,582 copies where about 1,040
suffice: each `store add` is its own plan, and a dissolved group sends segments between the old stores too. The index shards use the same links. Going to 6, one store received 208 MB and the others 138 to 155,
since the load ignores bucket objects, which are a larger part in format 3.

### Fewer bytes, on more links

| Cause | Change |
|---|---|
| Four old stores sent both copies of every moved segment, while the links of eight new ones sent little | The stores of a group copy one after another, and the first becomes a source |
| Each `store add` or `store drain` changed the previous plan, which gave 11 groups for 12 stores and 5 for 6, and moves between old stores | A plan is also derived from the groups that the series of changes started from, and the one that holds more segments already wins. Holding moves for a time was rejected, since changes that are minutes apart overlap too when a move takes hours |
| The estimate ignored bucket objects | Each store reports a segment's bytes with its objects |
| Segments chose their groups in ascending order. Those with a copy on a remaining store could come last, and took their group a tenth over its share | They choose first |

The same method with 1.4 GB, three zones and 48 Mbit/s, at a load average of 60 to 170 (emulated links). The time runs from the first command until status shows every segment in place. The first three changes were measured only together.

| Build | 4 to 12 stores | 16 to 6 stores |
|---|---|---|
| Before | 70% | 66%, 71% |
| The first three changes | 101%, 89%, 96% | 72%, 72%, 69%, 73% |
| And the segments above eight times the mean size first | | 65%, 64% |
| The first three and the fourth | 97% | 76%, 73%, 75% |

A figure can exceed 100% because it counts only the old stores' links. The last figure of the second and fourth rows, and those of the first, are for ten commands in turn; the others for one command with ten names.
Large segments first was a wrong guess, and was dropped: the links that idled at the end belonged to groups that had reached their share, and waited for no large copy.
Going to 6 stores, every receiver's link is full for about 25 of 34 s. The rest is the stores that started with less and so receive more, the last objects of 20 MB, and index shards that are copied again after each removal.

## What it costs

One lost store is restored from its one or two partners, not from all stores, so their links bound that repair. A lost zone has as many sources as stores.
A slow store also slows the partner that it does not share with another group. A clone from several endpoints can no longer guess the holder of a segment, and asks more of them.

## Wrong guesses

- **Scaling every store of the largest zone by the same factor.** With as many zones as replicas, each added store then cut a sliver from every group: 139 groups
  for 64 stores. Now a store may use its whole weight, and only a starved one dissolves a group: 64 groups.
- **Equal counts of segments are equal bytes.** The old balancer made that true by scanning history with a stride. Segments that choose a group in ascending order do
  not: 12 stores had 130 segments each, and 45 to 411 MB. The load of a segment is now its ledgers plus its transactions, which gave 194 to 234 MB.
- **Stores are added together.** Each `store add` is a commit and a new plan. Segments kept the group that they had chosen under the first plan, and moved twice.
  With that and the bytes fixed, 4 to 12 stores went from 59% to 82% of the links' rate; the two were not measured apart.
- **A copy in flight is always worth finishing.** Ten drains in turn finished 32 copies for each store towards groups that no longer existed. Cancelling them, while the draining store
  still has the segment, cut the traffic from 1,907 to 1,618 MB, and 16 to 6 stores went from 62% to 73%.
- **Capacity matters from the start.** A disk of 200 MB beside one of 50 GB got no segment of a node of 5 MB, and so never noticed that something else had filled it. Capacity now counts only up to
  eight times the node's bytes, and a store reports a full disk by itself.
- **The committed voters tell whether a zone may be lost.** The campaign hit a second zone when status allowed it, and lost the quorum in 3 of about 100 runs: once during a joint configuration, and twice
  while a listed voter was the process that had just been restarted. Remembering the previous voters fixed only the first. Status now says no for 3 s after any member connects or disconnects, and,
  since a later run gave a returning store its vote before its session, after any change of the voters.
- **A thawed zone is as good as new.** Messages that had waited for it counted as a round trip of 8 s, and two followers exchange no later ones, so their next election was up to eight times slower.
  Freezing the zones of 12 real stores in turn, 3 s after each thaw, failed queries for 7.2 s. The campaign had not shown it. With the fix it is 3.5 s.
- **The groups can be committed at once.** That commit delayed the removal of a drained store behind it. They are committed after 3 s without a change.

## Voters and absent stores

Zones limit the voters only while working members are in three of them, since no choice survives the loss of either of two. A coordinator is then preferred to a store in a zone that has its
share. Five voters need five stores within the limit.

A store is forgotten in two steps, because the two facts have different owners. The scheduling leader records that the store is replaced, once it is lost and every stitched ledger has all its replicas.
The raft leader then forgets it after 30 s without a raft node, and names it again in the entry that admits it. One flag set by the scheduler would be wrong for a store that reaches the voters but not
the scheduler. The exhaustive search has two small cases for it, and their union, with 19.7 million worlds, passed once (measured). The price is that of `consensus.md` for coordinators: a rollback of all other members to a time at which the store was forgotten is not detected while it is absent.

The watermark still stays while a stitched range has no copy. Groups make that rare, and the loss of a zone no longer causes it.

## An added store that stayed below its share

`TestStoresAreAddedDrainedAndReplacedWithoutDowntime` timed out once in the gate. In 2 of 48 further runs the added store ended with 11 or 14 of its 16 segments (measured).
The segments of the dissolved group alone brought it within the tolerance that starts the balancer. The balancer also ended while its remaining candidates were only too recent to move.
An empty store now starts it, and a candidate that can move later keeps it active. All of 150 runs then ended with 16.

A second model read that change and found no defect. A store that can never get a segment now keeps the balancer active, which then evens the others more finely and still ends. A new leader does not resume an unfinished balancing that is within the tolerance.

## Segments that stayed counted as misplaced

Commit 11bfcb43 counted all segments again at each change of the groups, on the theory that a group's kind changes the count. The count does not read the kind. The cause was that a segment whose move was given up returned to the group
that holds it without being counted again, which also happens without a change of the groups. The random test now compares the counts with a full scan after each step, and failed for 22 of 100 seeds with that commit.
Every change of a segment's group now marks it, and the scan of all segments is gone.

## A drained store that still voted

`TestStoresAreAddedDrainedAndReplacedWithoutDowntime` lost its quorum in one run on a loaded machine. It had stopped a drained store once status omitted it, and then killed another. The drained one was still a voter, and the raft leader.
Status omitted a store from the commit of its removal on, and a drain of a few small segments can end before the votes have moved. It now lists a connected store as draining until it is in neither list of voters.

## The pace of moves

Segments move to all receivers at once, and during a sync with a sixth of the concurrency. After the sync's last upload, no move starts until its segments have their replicas.
They also leave a store that has less than a ninth of its space free, for those with over a fifth.
