# Scheduler

## Problem

Equal ledger ranges differ 190-fold in work, each chunk start costs a snapshot in time and mirror bytes, and a crash late
in the sync must not leave one worker with the tail.

## Design

- The fee pool of up to 256 sampled headers estimates the work. Sampling runs while etcd elects a leader.
- One rule covers the first cut, crashes and stragglers: each idle worker goes to the waiting run or running lease that
  would finish last, and that range is cut so that its parts finish together, snapshot load included. A cut must save half
  a snapshot load, 50 ms and 0.2% of the elapsed time.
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

## Bad snapshots

A deep bucket belongs to up to 512 consecutive segment boundaries, and trying each costs a failed load. Each failure next
to an earlier one therefore rules out twice as many neighbours. With every snapshot missing, the harness test finishes
within 1.1 times a sequential replay.

## Wrong guesses

- A test expected two trusted checkpoint hashes of different chains to conflict during the header walk. They cannot: the
  walk never reads a file whose link is already trusted. The contradiction appears when the ledger after the lower hash is
  replayed. The test looped without end, because its fake mirror ignored anchors; it now covers the conflict check itself.
