# Scheduler

## Problem

Equal ledger ranges differ 190-fold in work, each chunk start costs a snapshot in time and mirror bytes, and a crash late
in the sync must not leave one worker with the tail.

## Design

- The fee pool of up to 256 sampled headers estimates the work. Sampling runs while etcd elects a leader.
- One rule covers the first cut, crashes and stragglers: each idle worker goes to the waiting run or running lease that
  would finish last, and that range is cut so that its parts finish together, snapshot load included. A split must save 0.3 of
  a snapshot load, 0.2 s and 0.2% of the elapsed time, and up to 0.6 s on a short chain.
- Idle workers are distributed together. Halving a lease once for each of them would give parts of 1/2, 1/4, 1/8.
- A lease without activity for 6 s is not cancelled; its range is offered again, and the lease that is further ahead keeps
  it. Cancelling would restart the transient timeout of a mirror outage for ever.

## A killed worker's range

With one chunk for each worker nobody is idle until the end, so an orphaned range would wait for most of the sync.

| Option | Outcome |
|---|---|
| Wait for an idle worker | No cost in total time when the tail is split, but misses the 2 s target. Not built |
| Keep a spare worker | Costs 1/30 of a 30-worker run at all times, and covers one crash. Not built |
| After 0.9 s, run it as a second lease on the least busy worker | Costs one more snapshot. Built; the baseline run measured 0.32 s and 0.72 s |

The follower is a second lease for the same reason: a dedicated worker would idle between ledgers.

## Snapshots of different sizes

The first design had one load time for all snapshots. On the dense chain early chunks then ended after 10 s, while late
ones loaded for up to 25 s. The survey now asks the mirrors for one byte of each deep bucket of six snapshots, which takes
26 ms on one machine and overlaps the election otherwise. A fixed ratio of snapshot to work was rejected: it is 0.6% of
the earlier operations for the standard chain, 1.1% for the dense one and 0.08% for the public network.

A cut is a bisection on the finishing time, with whole segments. No range is cut below 0.8 of the longest indivisible chunk.

The old rule also had a defect. It compared the least gain with what one more worker takes off the finishing time, which
falls with the square of their number. The first division of the standard chain therefore used 93 of 175 workers, and the
others halved 82 of those chunks a moment later.

| `sim model` without crashes, projected | Before | After |
|---|---|---|
| Standard, 175 workers, stores at 230 MB/s | 13.8 s | 11.8 s |
| The same at 400 MB/s | 14.1 s | 10.1 s |
| The same with 50 workers | 25.0 s | 22.9 s |
| Dense, 175 workers | 35.2 s | 30.2 s |
| Standard, 175 workers, 5% crashes | 15.6 s | 17.9 s |

The last row is the price: the imbalance had left idle workers for the ranges of crashed ones. The change was not timed
alone on separate machines. One pair of runs on one machine, 90 s before and 60 s after, had a load average of 170 and
shows nothing.

Raising the least gain from 50 ms to 0.2 s for the first division too was a mistake. A test chain then had two chunks and
no snapshot large enough for a mirror fault to fire.

## Mirror bytes of a short chain

`small` fetches 67 MB, and a split adds 2 to 3 MB: a snapshot, and the input that the lease had prefetched. Its log showed
about 25 splits, many of ranges that had been replayed since the last report. The scheduler now extrapolates a lease's
position, and a split must save 0.2 s for each percent that it adds to the bytes, up to 0.6 s.

| Six alternating runs each on 8-core machines, measured | Before | After |
|---|---|---|
| Faulty mirrors, bytes over those needed | 1.14 to 1.23 | 1.09 to 1.13 |
| The same, seconds | 2.8 to 3.7 | 2.6 to 3.3 |
| With its four process faults too, bytes | 1.16 to 1.27 | 1.10 to 1.25 |
| The same, seconds | 6.9 to 8.0 | 6.9 to 8.5 |

"Before" already has the extrapolation and a least gain of 0.2 s; the code without either gave 1.28 in one run. The goal of
1.15 is missed with process faults. A killed and a paused worker each lose their prefetched input, and their ranges need new snapshots.

## More chunks than the stores can serve

With one store, 175 snapshots are 17 GB and the segments 13 GB. The run took 99 s, and the store's fetches queued for so
long that workers fell back to the mirrors. Sixteen one-core workers already saturate a store, so the scheduler starts 16
chunks for each, and doubles that while fewer than 12 large uploads are in progress at a store. The limit does not apply
if workers fetch their own snapshots, as on one machine.

| 175 workers, measured | Before | With the limit and the other changes of `multi-machine.md` |
|---|---|---|
| 1 store | 99.3 s, 8.2 GB from the mirrors | 60.3 s, 2.7 GB |
| 4 stores | 43.0 s, 4.2 GB | 38.0 s, 3.4 GB |

On later machines the two took 95.7 s and 41.3 s, with the same bytes. The one run with those changes but no limit had a degraded store machine, and was at 10% after 82 s.

## A standby for the follower

A new follower needed 18 to 51 s on the dense chain, most of it to load the snapshot.

| Option | Outcome |
|---|---|
| A worker keeps the snapshot of the last segment boundary | It still replays up to 255 ledgers, about 6 s on that chain. Not built |
| Two followers that both upload | No lag, but their short segments end at different ledgers, and the deletion of superseded ones can break the survivor's chain. Not built |
| A standby closes every ledger and holds back one short segment from the boundary | Built. It costs one of the two workers that a synced node keeps anyway |

The follower's lag of 12 minutes in `slow-engine` came from the emulation. Its delays ran first in, first out, so each
live ledger waited for a whole checkpoint of the chunk on the same worker, 13 s against a close interval of 5. They now
take turns of 50 ms.

## Bad snapshots

A deep bucket belongs to up to 512 consecutive segment boundaries, and trying each costs a failed load. Each failure next
to an earlier one therefore rules out twice as many neighbours. With every snapshot missing, the harness test finishes
within 1.1 times a sequential replay.

## Wrong guesses

- A test expected two trusted checkpoint hashes of different chains to conflict during the header walk. They cannot: the
  walk never reads a file whose link is already trusted. The contradiction appears when the ledger after the lower hash is
  replayed. The test looped without end, because its fake mirror ignored anchors; it now covers the conflict check itself.

## One rule for a copy, and two equal followers

This replaces the chunk limit, the standby, and the rules of [hung-leases.md](hung-leases.md).

Those rules existed because a lease's activity was inferred from the CPU time and mirror bytes of its whole process, so a hung lease could look
active. Now each lease has a counter that its context carries to the mirror pool, the store client and the bucket list. A merge counts each block,
and a wait for another process's download counts that file's growth; their absence was why this option had been rejected. One rule remains: a lease
whose counter stands still for 6 s is copied.

| Question | Answer |
|---|---|
| Two uploading followers had been rejected, because deleting one's superseded short segments could break the other's chain | Each short segment now starts its range or holds one ledger. Every ledger is then a boundary of each follower |
| A blocked `fsync` revoked five healthy followers in turn | A stalled follower is cancelled only after two others have uploaded more. If the stores are at fault, none has. Each further copy doubles the timeout: 7 copies in 5 minutes, and no lease lost (emulated) |
| Wrong guess: closing a ledger is progress | A follower whose uploads hang goes on closing one every 5 s, until 32 are queued. While it has an unfinished upload, only the oldest one counts |
| Wrong guess: a stalled follower is passed once the stores hold its next ledger | A new copy has uploaded nothing, so it was "passed" at once and the timeout never grew: 12 leases lost in the same test |
| A follower at 0.8 times the tip's rate fell behind without end | Once it has lost 64 ledgers against its own least lag and the tip is in a later range, it counts as stalled, but keeps its present range. Lag over 50,000 ledgers: at most 463 with 2 or 6 workers, where one follower would end 10,000 behind (emulated) |
| Why not a limit on the lag itself? | A fast follower is far behind after a load of 20 minutes. It would be replaced by another that loads as long |

| Scheduler without tests | b07d963 | After |
|---|---|---|
| Lines | 1,976 | 1,863 |
| Constants | 30 | 26 |

The goal of half the constants is missed. Three were added afterwards for deep spills (see large-state.md). Thirteen others describe the cost of a split; each had been added for a measured loss of time or mirror bytes.

### Campaign seed 1170

With `--engine none` and emulated replay, a checkpoint takes 3.6 s and the next closes after 3.2. Four causes kept the run from ending:

| Cause | Change |
|---|---|
| Each new checkpoint replayed its range from the start | The short segment holds only the new checkpoints. The full one follows, and the watermark does not wait for it |
| A finished lease held its range for 2 s, although the stores had reported it | The hold ends with the report |
| A halt settles when no work remains, and the tip always had work | Ledgers that closed after the block do not count |
| `synced` needed the watermark to equal the target, which it never can at that speed | The previous checkpoint suffices for 5 s after a new one closes |

The first three were fixed first, and the run still did not end. With the fourth it passed in 29 s (measured, one run).

`TestMirrorFaults/five_fast_mirrors_on_another_chain` expected a rejection from each fork. A hedge can win against a fork's only request, whose file is
then rightly never judged; that is inferred from the one recorded failure, not reproduced. The good mirror now waits until each fork is rejected.

With real processes, 6 workers at an emulated 25 ms a ledger followed a ledger every 20 ms. In eight samples over 70 s the lag was 165 to 429 ledgers once history was done.
