# Keeping the workers busy

## Problem

In a measured sync of `public-cluster.json`, 175 one-core workers computed for 48% of the time. Status every 5 s and seven profiles showed where the rest went.

| Loss | Evidence |
|---|---|
| The stores' first loads | About 100 chunks were loading from 16 to 27 s. The mirrors sent a twentieth of their peak meanwhile |
| The last uploads of a chunk | From 58 to 90 s, 12 to 33 workers held a chunk that was wholly replayed |
| One bucket on a slow store | 8 chunks waited for it, and splits made them 95 |
| A later start | 4 to 7 s. In one profiled start, about 1.6 core-s were the small levels and 1.2 the offers and their owners |

## What was built

| Change | Gain by itself |
|---|---|
| A chunk that waits for the stores fetches its input and verifies the signatures of source accounts | `AdvanceGroup` takes 2.8 core-s instead of 4.0 for 200,000 transactions of the public mix, after 1.65 of preparation (measured, one profile each). Signatures and input were 18% of the workers' profiles, so a wait of 11 s or more saves up to 9 core-s of a worker's 48 (projected) |
| A chunk that has waited 1 s for its last uploads frees its slot | 86.8 s instead of 97.2, with 48 workers, half of them at half speed, and uploads that end 15 s late (emulated) |
| Only as many chunks as use a mirror's cap | See [bandwidth-shares.md](bandwidth-shares.md#more-workers-are-not-slower) |

Preparation parses and hashes each transaction a second time, which is about a tenth of its cost. It therefore runs only while the lease waits for the stores and fetches no bucket itself, which also leaves
the first seconds of the mirrors to the buckets. The result is a keyed 64-bit fingerprint of key, message and signature, kept with the input ledger. The exact rule ignores it. The lookups are not moved ahead: the answers for
a million transactions would not fit in their cache.

In the next run on 175 workers, which also had changes to the stores, 154 chunks prepared input, 56 checkpoints at the median. The workers computed for 53% and 65% of the first two intervals of 10 s, instead of 23% and 34%.
They still waited for snapshots and lookups for 46% of the time from 20 to 40 s. Replay was 97.6% done after 72 s, and the sync ended after 100 s; in between, nearly every lease only waited for its uploads.

## Not splitting into a start that waits: built and dropped

A lease reported that it waited for the stores. Emulated, with 175 workers at random speeds from 0.5 to 1, starts of 3 core-s, and 69 s without a wait. The last tenth of the chain waits.

| Seconds of the wait | 15 | 30 | 50 | 58 | 64 | 70 | 100 |
|---|---|---|---|---|---|---|---|
| Split like any lease | 71.2 | 72.5 | 75.2 | 76.2 | 81.5 | 90.5 | 120.5 |
| Only by workers that no other lease can use | 71.2 | 72.5 | 74.8 | 79.2 | 82.2 | 89.8 | 127.2 |
| Never | 71.2 | 72.5 | 74.8 | 79.2 | 82.2 | 91.5 | 118.2 |

With half of the chain waiting, the three were within 3 s of each other too. The guess that those splits cost time was wrong: the waiting work is what finishes last, so it needs the workers
once its bucket arrives. The emulation even favours the alternatives, since its waiting chunks neither load their small levels nor prepare input.

## Load curves

`utilization_test.go` runs the scheduler against 48 emulated workers, with 60 s of work for each, starts of 3 core-s and an estimate from 256 samples. None needed a change of the scheduler.

| Case | Seconds | Leases |
|---|---|---|
| Uniform | 63.8 | 51 |
| Rising; falling | 65.2; 65.2 | 52; 51 |
| An early burst of 20 times the load | 65.2 | 72 |
| A burst narrower than the samples' spacing | 70.8 | 53 |
| 37 bursts, in which one segment takes 11 s | 74.5 | 98 |
| Fees that overstate the last quarter 300-fold, as contract calls do, and half of the workers at half speed | 73.5 | 134 |
| Each worker is preempted for 5 s, once a minute on average | 79.0 | 148 |

With real processes, `mainnet-small.json` at twice its length took 9.8 s, and 9.5 s with uniform keys (one run each).

## Contract eras

Those runs showed what the emulation had excused. From protocol 20 the fee pool of a generated chain suggests 90 times the operations, so 7 of 8 workers started in the last quarter, and one had all
the rest. Splits repair that only once the others have finished, and on a large chain the stores then begin their first loads again.

The survey now asks for the size of the transactions file of each sample with contracts, and converts it at the operations per byte of the last four samples before them. A chain without contracts sends no further request.

| 2M transactions of protocols 1 to 30, 8 workers, two alternating runs, measured | Fees | Sizes |
|---|---|---|
| Snapshots loaded | 22, 21 | 16, 13 |
| MB from the mirrors | 602, 599 | 522, 559 |
| Seconds, at a load average of 350 to 420, which shows nothing | 39.1, 43.3 | 43.4, 33.9 |

The chunks with contracts now end last, so a byte of theirs probably costs more. On the sparse `mainnet-small.json` the two runs were slower with sizes, 11.2 and 13.8 s, while the load average
had doubled. No factor was fitted to such runs.

## Not built

| Option | Why not |
|---|---|
| A store builds a state's offers once | Chunks start at different ledgers, so they share only the deep buckets' scans, and equal lookups already share a reply |
| Loading a market at its first use | At most 1.2 core-s for each of 335 starts, or 2 s of the sync (projected), against a round trip during execution for each market |
| Loading the next chunk during the present one | Over half of a later start is CPU time of the same core, and the cut would have to be decided earlier |
| A second, ready chunk during the first wait | It costs two more starts for each worker, while the stores are busiest. After preparation about 11 s of waiting remain for each worker, so this is the next thing to try |
| Dividing a segment among workers | It changes the stored layout |
