# Checking a recorded history

## Problem

The five promises must be checked against what clients saw during faults and against 2M ledgers of final data, without
slowing the timed sync and without the product's readers.

## Decisions

**Replies become bounds and claims.** A client reduces each reply to the watermark interval that it implies and to
SHA-256 digests of the values in it. Keeping bodies would need memory in proportion to the traffic, and comparing at
once would read the reference during the timed run. After the run, claims are grouped by checkpoint, so that each
reference checkpoint is decoded once, in parallel, together with the reading of the final data.

**Linearizability needs no search.** The watermark is a register that only grows and whose writes are not observed. A
history is linearizable exactly if no upper bound is below the lower bound of an operation that returned earlier, which
is one sorted sweep. A property test compares the sweep with porcupine's search. "Not found" for a real transaction in
ledger L is the bound L-1, so a stale negative answer fails the same check.

**Meta has no reference.** Its header, transactions and results are compared with the archive. The rest is covered by
the content digest, which is recomputed for every ledger and compared with a run without faults. That run uses the same
engine, so it finds nondeterminism and damage, not an error of the engine.

**Partitions are TCP proxies.** Packet filters need root, and hooks would put test code in the product. Separate proxy
addresses for each caller do not work, because the coordinator and etcd distribute one address for each member. So the
proxy identifies the caller from `/proc/net/tcp` and the partitioned processes' descriptors, only while a partition is
active. A one-way partition holds the bytes of one direction. Unlike dropped packets, it still acknowledges at the TCP
level, so the open direction never stalls.

**Faults follow status polls.** Holding back mirror replies until each fault has fired would guarantee that it hits a
running sync, but would change the measured time and bytes. Instead the runner polls every 10 ms at first, and a fault
that a fast sync has passed still fires, with its real progress in the report. Progress is invisible while no coordinator
leads: in one run with a 2.4 s failover, a fault planned at 40% fired at 86%.

**Random mirror faults cannot all be required.** The scheduler avoids slow mirrors, so a fraction of 0.002 often has no
draw. A kind counts as planned from 20 expected occurrences among that mirror's requests.

## What changed after the first version

- Mirrors first ran inside the runner. A request cost 360 to 460 µs of CPU there, against about 100 µs in a process with
  two threads (measured with the mirror server), so they became child processes.
- Copying the old disks of three coordinators delayed the other faults by 0.8 s (measured once). Most of those bytes
  are preallocated, so the copy now skips holes. Segments are linked.

## Measurements

Measured once each on 32 shared cores under heavy other load.

| Final check | Wall time | CPU time of the checker |
|---|---|---|
| 50,000 ledgers, 299,000 transactions | 7.7 s | 44 s |
| 2M ledgers, 10M transactions, at a load average above 180 | about 3.5 min | not separated; 47 min for the whole run, of which the sync took 13 |

The profile is flat: allocation 20%, collection 12%, JSON decoding 11%, checking meta 10%, system calls 10%.

## Pages, reports and the end of history

### Problem

Over 2,000 simulated runs passed while Horizon's API gave 404 for closed ledgers. Of that API the clients read only the stream of payments,
and they requested no statement, holders, supply or tokens. No fault stopped one part of a process while the rest answered.

### Decisions

**The new requests have their own clients and random stream.** Mixing them into the old draw would have changed the workload of every scenario.
They add a quarter of a scenario's rate, up to 10 a second. They count in no latency group and in no bound of availability, since a 503 is their right answer
while the node may be behind. Each page of a report goes to another store.

**The expected answers come from one scan without an index.** The final check already reads each ledger, and compares its header, transactions and results with the archive.
The scan decodes that meta with the SDK's types, and keeps records, absolute balances and token events. A statement must have the same net change for each asset
and operation, the same opening and closing balances, and a running balance that adds up. The meta is the node's own, so the scan finds errors of the index and the queries, not of the engine.

| Option | Verdict |
|---|---|
| Ask the synced node again, as for past accounts | An error of the index would be in both answers |
| Holders from the archive's buckets | Independent of the meta, but only at checkpoints, and without movements or tokens |
| A scan in memory | Chosen. It grows with the chain, so above an estimated 500,000 transactions only the requests that need no scan are sent |

**A short page is a bound.** Its first omitted record in ledger L bounds the watermark by L-1, so the old check of linearizability applies. A reply
without a ledger, such as `/horizon/health`, takes the lowest bound of any later request, since the watermark only grows.

**The end of history has two bounds, and neither is a guess.** Both count from the sending of the request, so a slow machine only loosens them.

1. The watermark covers each ledger that had closed 15 s earlier by the network's own record, and the whole generated chain. That is the documented age of a tip.
2. It covers the target of the last earlier status, if the next status has the same epoch. A new leader polls the network itself, so it is not held to its predecessor's target.

`sim check` does not know the times of closing, so it applies only the second.

**A goroutine is blocked at the log.** That needs no hook in the product, and a full pipe blocks a real process at the same places. The handler blocks in `Enabled`, so the level of the log does not change a run.
The leader's lock is a `sync.Mutex`, whose waiters stop virtual time. Making it a `wait.Mutex` would have changed the product, and covered only that lock. Instead the
simulator's runtime counts these waits as idle, in runs with `block_log` alone. The other runs still report a lock that is held across I/O.
A blocked leader is not replaced, so the fault ends after 18 to 28 s, and bounds neither lag nor availability.

### Wrong guesses

The first failures were errors of the scan or its clients:

- A descending cursor at the start of ledger 2 is a 410, as in Horizon.
- An asset's contract has no holders before it is deployed, although the asset has.
- An asset that only contracts hold has no trust line, so the scan took its contract for a token's. It now reads the instance's executable.
- A token stores `Balance(G...)` entries too. Only a contract's entry in an asset's contract is a balance of state.
- The 404 of an account has no `Latest-Ledger`. It now bounds the watermark by the account's last creation.

One was the product's: [a blocked leader blamed the network](bugs/blocked-leader-blames-the-network.md).

### Whether the checks find errors

All runs are simulated, at commit e6700dde.

A plain revert of 8a5161d2 and a464c037 no longer applied. A temporary patch gave `FindHistoryEnd` the old decision: the watermark of a quorum read, the last condition
of the session whatever its age, no wait, and a tolerance of 12 ledgers. As before the fix, a ledger up to that condition's target got 503.
**With it, 45 of the 240 runs of seeds 1 to 10 failed**, all with `false_end_of_history`:

| Bound | Failed runs |
|---|---|
| The age of 15 s | `blocked` 3 and 7, in which the leader's log was blocked |
| The earlier target | `availability` 5, 10; `blocked` 1, 2; `drain` 2, 3, 5, 10; `lag` 2 to 5, 8, 10; `members` 2, 5, 6, 8, 9; `only-store` 1, 4; `restore` 10; `rollback` 2, 3, 5; `shards` 1, 3, 4, 6; `source` 8; `zone` 4, 5; `zone-absence` 5, 8; `zone-series` 1, 3 to 10 |

A second patch planted four errors at once, each in about one of 16 ledgers or amounts. It failed 11 of the 20 runs of `contracts`:

| Planted error | Runs that reported it |
|---|---|
| A descending page skips a ledger | 8 |
| A trust line is omitted | 4 by the supply, 3 by the holders |
| A row of a statement has another operation | 2 |
| A token's event is not summed | 1 by a holder's tokens. 2 runs reported the holders of a contract, which either of two errors can cause |

### Cost

Measured alternately on a busy machine, as user and system time of the simulator's campaign. The later side has the new requests and the kind `blocked`.

| Seeds | Before, 92 runs | After, 96 runs |
|---|---|---|
| 11 to 14 | 233 s | 207 s |
| 15 to 18 | 213 s | 265 s |
| 19 to 22 | 229 s | 273 s |

That is 10% more in sum, and 25% in the worst pair.

### Not checked

- Of Horizon: an account's transactions and operations, lists below a ledger or a transaction, `cursor=now`, `fee_stats`, and the fields of a record beyond its hash and a payment's parties and amount.
- Of statements: a contract's or a token's, a search by memo, CSV, and the type and counterparty of a row.
- The 404 of an account that is merged by the end of the run gives no bound.
- Real processes get neither `block_disk` nor `block_log`. In the simulator, bucket files bypass the blocked disk.

## Rules of the runner

- In the count that allows the removal of a lost member, a voter is down once it is killed or permanently cut off. It stays down until another member has its vote, or until status has listed it as connected for 3 s.
- A store's writes may fail before it has first opened its segments, so that it never serves. That fault ends after the final check of the data, and the store must then join by itself for `verify`.
- In a clone, some ledgers must be cloned, unless damage to an incomplete last segment keeps the source node from listing its digests. Then none may be.
