# Requests to an overloaded mirror

## Problem

In the runs on 175 workers, each of eight machines holds an eighth of the files of all six mirrors. If its host takes half of a machine's cores, those files are slow from every mirror.
The [hedge rule](mirror-pool.md#one-hedge-rule) assumed that another mirror is independent. Its delay follows the median transfer, which was fast, so every transfer from that machine was late.

With [24 pieces in flight](first-loads.md#on-175-workers) for each urgent load, two of four runs collapsed. No other machine, and none in an earlier run, wrote much more than it sent.

| Run | The slow machine wrote into sockets | It sent | At | Half of the workers closed a ledger after |
|---|---|---|---|---|
| Public | 11.4 GB | 7.3 GB | 45 MB/s for 75 s, and then 170 to 370 with as many cores stolen | 84 s |
| Mainnet | 8.2 GB | 3.1 GB | 20 MB/s | 44 s, and 90% after 87 s |

The missing bytes were replies to requests that the client had cancelled. The machine's time in interrupts was six times as high for each byte. Whether the kernel dropped packets or lacked socket memory was not recorded.
A run with the same mirror code, on calmer machines, took 73.5 s in all, so the fault needs both.

## What multiplied the requests

| Path | Requests before | After | Change |
|---|---|---|---|
| Every piece in flight was hedged, to each mirror in turn | 160 for 32 pieces | 60 | Only the piece that the consumer awaits is hedged |
| A transfer that arrives in bursts was hedged at each pause, and the hedge was cancelled at the next burst | 49 for one piece | 8 | Each hedge of a file doubles the time to the next, up to 10 s, also after it has ended |
| A stream was reconnected at each pause | 86 for 4 MiB | 14 | The same backoff |
| A cancelled hedge without a byte cost nothing in the budget | | | It costs a block |
| A store took one slow file for a [slow link](first-loads.md#a-slow-link), so its partner loaded the file too | Twice the pieces | | The partner must also be four times as fast as the store's other downloads |

The counts are from `TestFileThatIsSlowFromEveryMirrorIsNotRequestedManyTimes`, in virtual time. The first fix had only the first row, and a backoff that counted the running hedges, which missed the second.

Two paths remain, and each at most doubles a file's connections: a [rival transfer](transfer-races.md), and the race of a store that is itself slow. A retry after a stall or an error replaces its request.
A hard limit on the hedges was not tried again, since false hedges then make a real stall cost [15 s or more](mirror-pool.md#saturation-and-429).

In one run of the public chain with all five changes, the slowest machine wrote 7.3 GB and sent 6.7, at 135 MB/s for the first 19 s. Half of the workers closed a ledger after 27.5 s, and the sync took 76.6 s.

## Pieces in flight

| Option | Outcome |
|---|---|
| One or two for a slow load | A few loads took 20 to 40 s, and every later chunk waited |
| 24 for each urgent load | The connections grow with the number of slow loads, which is highest on a slow machine |
| 8 for each | A store's last load got 8 of about 500 connections (estimated) and 1 MB/s, while 25 workers were idle for over a minute |
| **32 for all urgent loads of a store** | Chosen. The last load gets all of them |

No client can hide a machine that sends 50 to 80 MB/s, as two did in one run. The first chunks need about 3 GB from each, and so 40 to 60 s.
