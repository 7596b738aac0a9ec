# When a node may say that history ends

## Problem

An exchange pays a withdrawal again if the node says that it never happened. Models acting as independent testers got a false 404, or a false last page, in [six ways](bugs/false-end-of-history.md).
Four functions decided whether the node was current: `getCondition`, `describeLag`, `describeHistoryLag` and `getRPCHealth`. All read the last condition that the leader had sent in the store's session.
That condition was tied to neither its age nor the watermark of the reply, and three of them tolerated 12 closed ledgers.

## Options

| Option | Result |
|---|---|
| Stamp each condition when the store receives it | Rejected unbuilt. A message that waited in a socket during a pause, or behind a blocked write, gets a fresh stamp |
| A lease: the leader echoes the store's clock | Rejected unbuilt. It survives pauses, but for the lease's length a store denies ledgers that status has already shown. It also needs a message to every store at each heartbeat |
| A quorum read, and then a call to the leader | Built first. Correct, but 2,557 to 3,099 requests a second, against 6,093 to 11,009 before |
| Only the call to the leader, which reads the record itself | **Chosen** for a following node |
| Put the end of a finished sync in the record | Rejected unbuilt. It changes the members' files, and the epoch gives the same fence |

`Reader.FindHistoryEnd` is the one function. Its evidence comes from a call that starts after the request, so no pause can make it older than the request. The leader builds it under its lock, between two steps,
with the watermark and the target of that instant. The only remaining clock is the leader's, for the 15 s of the tip. That age now counts from the start of the poll, and by the wall clock too, since the monotonic one stops in a suspended machine.

If the target is above the watermark, the request waits up to 3 s for that ledger. It does not wait for later targets, or a fast network would starve it.

A node without a network needs no clock and no leader. Only a network or a new leader can raise its target, so a condition holds while the record has its epoch and its watermark, and no network. Such a condition can also come from a peer,
which serves a store that restarts while the coordinators are down.

`/readyz` keeps its tolerance of 12 ledgers. It selects stores for a load balancer and must not wait, and no answer depends on it.

## Measurements

Three coordinators, three stores and two workers followed a simulated network. They shared four cores with the client and with other tests, on a machine with a load of 50 to 180.

The client sent about 100 requests a second at random instants for 340 s, to a random store: an absent transaction, the newest ledger, `/horizon/health` and `/v1/watermark`. A warning counts as a refusal.

| Time between ledgers | Requests | Refused | Median | 99% | Slowest |
|---|---|---|---|---|---|
| 5 s | 31,700 | 0 | 3.9 ms | 28 ms | 101 ms |
| 1 s | 31,680 | 0 | 4.0 ms | 46 ms | 1,030 ms |

The first version also refused none of 32,589 and 32,584.

The cost was measured with the 404 of a transaction at one store, in three alternated runs of 5 s:

| | c11488c6 | Now |
|---|---|---|
| Median latency with one client | 0.8 to 1.0 ms | 1.8 to 2.8 ms |
| Requests a second with 32 clients | 7,033 to 8,206 | 4,036 to 7,061 |

The leader now serves up to four concurrent calls for each busy store. That load was not measured with many stores.

## Wrong guesses

- I expected the wait for a closed ledger to cover a change of leader. A new leader is `starting` or `syncing` until its watermark equals a tip, so a tester still got 503 at each restart. The request now also waits for that, within the same 3 s.
- I first resolved `cursor=now` after the wait. A stream then skipped the ledger that it had waited for.

## Limits

- The node cannot know a ledger that closed after its last poll: normally 1 s, and at most 15 s. An endpoint that stops but still answers is trusted for 30 s from when the node first saw its tip (measured by a tester), [whoever leads](bugs/new-leader-trusts-frozen-endpoint.md). Only `min_ledger` gives an exact proof.
- That limit of 30 s starts once some leader has seen the tip rise. A node whose endpoint has never moved, or that has lost every copy of its summary since, relies on `getHealth` and on the comparison with its watermark.
- A request survives a pause of the leader of 3 s, but is answered only when the pause ends. c11488c6 answered during the pause, from the session's last condition. That cannot hold, since it is the lease rejected above.
- A following node cannot end history without a coordinator, since only the leader polls the network. The manual used to promise every query but status then.
- With `--engine none` the target is the tip's last checkpoint, so [history rarely ends at the watermark](bugs/ready-behind-tip-without-engine.md).
