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
