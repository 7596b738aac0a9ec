# A mirror's cap is divided by demand

## Problem

Each process had an equal share of `max_mbit_s`. Few processes fetch at any one time, so 100 workers took 69 s where 6 took 20.

## Design

A process reports a demand with its statistics: unlimited while a transfer waits for the limiter, and otherwise 1.1 times its rate of the last 200 ms. Each heartbeat the leader fills the smallest demands first, and divides the
rest equally. 1% (at first 4%) is always divided equally, so that an idle process can start. The shares sum to the cap, and stay as they are without a leader.

| Option | Why not |
|---|---|
| One limit for all, raised until the total reaches the cap | It needs no demands, but 100 workers that start together would exceed the cap many times until the next step |
| Infer the demand from the reported bytes | A process that uses 87% of its share looks limited, and is given more every second step |
| Grants of bytes on request | A round trip for each grant, and no fetch without a leader |

A read reserves its bytes one burst at a time. Otherwise 32 KiB that arrive after the share has fallen would wait for minutes.

## Results

In the simulator, with a cap of 2 Mbit/s and 4,095 ledgers, one run each. "Before" is the same code with every demand at 0. The use is the mirror's bytes over the whole time to synced.

| Workers | Before | After |
|---|---|---|
| 4 | 16.9 s, 82% | 15.4 s, 107% |
| 24 | 72.8 s, 50% | 28.0 s, 97% |
| 64 | 194 s, 14% | 28.4 s, 95% |

The 107% includes what the mirror sent for cancelled requests; the workers read 97%.

## More workers are not slower

Each chunk fetches a snapshot, so with the cap reached, a split only adds bytes. Same simulator run, with trusted checkpoints; each row adds to the one before.

| Step | 4 workers | 24 | 64 | Use of the cap |
|---|---|---|---|---|
| Shares by demand | 15.4 s | 28.0 | 28.4 | 95% or more |
| A limit on the chunks that doubles while the use is below 90% | | 23.7 | | 90% |
| It grows by cap over use instead | 16.0 | 16.6 | 13.4 | 87 to 97%; 71% with one hash and 64 workers |
| No split while the cap is reached; a new lease gets a share at once; a read's wait shortens when the share grows | 12.1 | 13.2 | 13.2 | 92 to 96% |
| 1% for idle processes instead of 4% | 11.9 | 12.0 | 12.0 | 95 to 98% |

With one trusted hash the last row is 15.1, 15.3 and 15.3 s, and with a trusted network 15.8, 16.1 and 16.1 s.

- Wrong guess: the cap was unused because idle processes got what nobody demanded. Giving that to the others changed nothing, since one always waited. A trace showed that a new chunk slept 1.6 s for its first 256 bytes.
- Rejected: a floor on the chunks' time from the estimated bytes. Surge pricing inflates that estimate a hundredfold, and the floor would never be corrected.
- A threshold of 80% stopped at 8 chunks where 10 use the cap: 128 s against 106 (emulated).

## Requests of the whole cluster

`max_concurrency` stays a limit for each process, as released. `max_cluster_concurrency` is divided like the bandwidth, but in whole requests, so a share can be 0.

| Question | Answer |
|---|---|
| A floor of one request for each process? | Simpler, but 512 workers that walk headers would exceed any useful cap |
| A lease without a share looks stalled | Its wait counts as progress |
| Who goes first? | The stores, then the workers in an order that is drawn every 2 s |
| When does a request change hands? | Once its holder has reported the lower share and the end of the request |
| Wrong guess: only a decrease must wait for the confirmation of the last change | A property test found 4 requests under a cap of 3: after two changes, an old report seemed to confirm the second |

24 workers synced from a mirror that refuses a seventh request in 3.8 to 4.6 s, without a refusal (simulator).
