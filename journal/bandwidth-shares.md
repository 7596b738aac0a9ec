# A mirror's cap is divided by demand

## Problem

Each process had an equal share of `max_mbit_s`. Few processes fetch at any one time, so 100 workers took 69 s where 6 took 20.

## Design

A process reports a demand with its statistics: unlimited while a transfer waits for the limiter, and otherwise 1.1 times its rate of the last 200 ms. Each heartbeat the leader fills the smallest demands first, and divides the
rest equally. 4% is always divided equally, so that an idle process can start. The shares sum to the cap, and stay as they are without a leader.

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

## What remains

- More workers are still slower here, since each chunk fetches a snapshot, and the planner does not know the cap.
- `max_concurrency` is for each process. With more processes than connections some would have none, and the scheduler would copy their leases as stalled.
