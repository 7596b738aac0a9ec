# Halts and blame from rounds of probes

## Problem

The scheduler inferred a halt and a culprit from whole leases that failed or succeeded at different times. It kept, for each task, the time of every worker's last failure, a
confirmation phase with two timers, and a count of refuted failures. Three known issues came from that:

| Inference | Why it was false |
|---|---|
| A retry that succeeds proves the first worker's fault | The retry had waited out an outage, so status named a healthy worker |
| A retry without progress for 6 s has failed | It waited for a connection, so one worker's outage became a halt |
| A failure that no immediate retry refutes counts for nothing | A worker that failed every lease was never named, and ruled out snapshots for all |

## Design

A failed lease reports the *part* that it could not read: the headers, content, results or state file of a checkpoint, or a bucket. That only starts a *round*, in which the reporter
and two other workers read that part at once, through the code that every lease uses. A probe takes no slot, has one connection beyond `max_concurrency`, ignores the pool's backoff, and
repeats a transient failure twice. It obeys `Retry-After`.

| Result of the round | Effect |
|---|---|
| A probe passes | The block ends, and that worker gets the range even if it is busy. Each worker that failed beside it is backed off, and probed again after the backoff |
| None passes, and half have only definite answers, or none has had for `transient_timeout` | The halt, or the bad snapshot |
| Otherwise | Nothing changes |

A worker is named after three such failures in a row, until one of its probes passes, all fail at that part, or it uploads a segment. The lowest block of replay and of the header walk is probed every 5 s, and any other once.
Ordinary retries continue beside the rounds, so liveness never depends on a probe being equal to a lease.

## Options

| Option | Verdict |
|---|---|
| Three whole retries at once | Rejected: three snapshot loads every 5 s, and each waits for its own transient timeout |
| `IsOptional` fetches as probes | Rejected by reading: their stall timeout is 2 s, so a mirror with a latency of 8 s would never pass |
| A place at the front of the queue instead of a connection | Rejected: one large bucket holds the only connection for minutes |
| Back off every worker by its own consecutive failures | Rejected: during a real halt, or a run of bad snapshots, all healthy workers fail many times in a row |
| Count failures over the rounds of different blocks | Rejected: a mirror that returns in mid-round strikes a healthy worker each time. The repeated round of the same part clears it |
| A halt if any probe has definite answers | Rejected: one proxy's 404 and a short outage would halt. Requiring all would let one broken link delay a real halt by `transient_timeout` |
| Probe a whole bucket | Rejected: gigabytes on three workers. A probe asks for one byte |

## What a probe cannot repeat

Meta that the engine rejects, and a bucket with another hash, show only in a replay. So does any failure of a worker whose own probe of that part has just passed, which keeps an inexact probe from causing a loop.
Such a block is confirmed once three workers, or all, have failed at it or have received nothing for 12 s in a retry or as a follower. A snapshot with such a bucket is ruled out on one report.

## What a second reader broke

A model that had not written the rounds found these by reading, and confirmed each with a test of the scheduler.

| Fault | Wrong result | Change |
|---|---|---|
| The two other workers leave or reconnect during a round | The reporter alone confirmed a halt or ruled out a snapshot | A round replaces lost probes, up to twice its size in all |
| A zone loses its link. Workers were chosen by name, so all three were in it | A false halt, settled if no other work ran | Ties are broken by a hash of the name, and a round that may start a halt has nine probes. If a third of many workers are broken, the other eight all are once in 6,561 rounds (computed) |
| A mirror returns during the simultaneous rounds of several snapshots | One outage counted as three failures in a row, and named a healthy worker | A round counts only if it started after the worker's backoff |
| A worker is broken while the node is halted | Only the lowest block was probed, so it failed range after range, status listed good files, and never named it | Each new block gets one round. Above the lowest it can end the block but not confirm it, since that verdict would be stale when the block becomes the lowest |
| Two snapshots pass probes and fail in turn | A worker remembered one passed part, so neither was ever ruled out | It remembers all |
| A failure that no probe repeats has a transient answer | It halted on one report | The rule above. The special case is deleted |
| A healthy worker's walk ends and uncovers another's failure | It was taken for the reporter, and its passed probe confirmed the halt | Only the walk that failed at that file is its reporter |
| Two followers wait for one file and fail in turn | Each failure was dropped because the other had just started, so no halt came. The script of this case had passed on a false request for a meta source | The other follower must be ahead |

## Wrong guesses

- The first version reported any definite failure of the round. The random test then showed a halt that named the header file which only a faulty worker lacked, while the transactions were missing. A round now reports the probes that got furthest.
- It counted failures, not workers, for a block without a part. The only idle worker then confirmed its own failure.
- The restore with a damaged last segment looked like a fault of the scheduler, but it had granted no lease. The search for the passphrase discarded the backup's answer, and reported the header file that no backup has,
  which is due only after `publish_grace`. A failure now names the segment, and without a network nothing waits for a backup to publish.

## Results

Measured once each, on a shared machine.

| Script | ad0d03ff | Now |
|---|---|---|
| `one_worker_halts_at_chunk_start.py` | A false halt | None |
| `one_worker_rules_out_snapshots.py` | 100 failed leases in 24 s, and no error | The worker is named, and the sync ends in 34 s |
| A restore with a damaged last segment | No error for `publish_grace`, then another file | An error after 1 s, and a halt that names the segment after 15 s |

The scheduler did not get shorter. It lost two files and two of its maps, but rounds for snapshots and the list of confirmed blocks are new.

## A suspect in several rounds

`one_worker_rules_out_snapshots.py` later showed its bug in two of eleven runs. A flag kept a suspect without leases, and the end of any round cleared it. A worker with
several slots was the suspect of several rounds, so each end let it fail more leases, whose rounds delayed each other and counted as one. The flag is now computed from the open rounds.
The worker failed 42 to 92 leases in six runs before, and 16 to 19 in twelve after (measured).

## A mirror that fails at random

One round fails a given worker beside a success with a probability of up to 1/4, whatever the mirror's rate of failure, so three rounds in a row were common. More rounds would take minutes of backoff.
Repeating only the failed read changes nothing, since a worse mirror restores the 1/4. So the two rounds after the first repeat every probe six times, and count only if the suspect fails all and another
worker none: at most once in 4,096 rounds each (computed). Other rounds no longer count beyond the first, which replaced the rule about overlapping rounds.
A named worker costs twelve reads of one part by two others every 30 s. `TestMirrorThatFailsAtRandomGetsNoWorkerNamed` fails with one read.

## The sizes of a round

A worker that cannot fetch a file probes it together with two others, or with eight others before a halt. Workers that leave meanwhile are replaced. Status reports the file, a halt or a bad snapshot only if none gets it.

A worker that fails beside a success is tested twice more, with six reads each. It is named if it fails all of them while another worker fails none. Its backoff grows to 30 s.

During a halt, three workers at a time probe the file that the watermark waits for, in rotation, every 5 s. The other failed files are tried in turn, four a second.
