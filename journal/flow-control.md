# Flow control between workers and stores

## Problem

Each fault on separate machines ([multi-machine.md](multi-machine.md)) had been met with a rule: an upload window halved by slow
uploads, a repeat of trickling uploads, forwarding while the backlog was small, a ranking by congestion through the coordinator, a limit
of 16 chunks a store, a delay of uploads while a bucket arrived, and a fivefold stall timeout beside other requests. All but forwarding guessed, from
the sender's side, at one fact that the store knows: how much it can take. The chunk limit once left about 50 of 180 workers without a first chunk.

## Options

| Option | Verdict |
|---|---|
| The coordinator hands out credits | Not built. It is one report interval behind, and uploads would stop with it |
| A store refuses with 429, and the worker tries the next | Not built. It polls when all are full, and a refused request with a body closes its TLS connection |
| Ask more stores than replicas, and take the first grants | Not built. Cancelling an HTTP/1.1 request closes its connection |
| **`Expect: 100-continue` as the request for credit, one request for each worker and store** | Built. Waiting costs no bytes, and a slow store holds one segment of each worker while the others pass it |

- A charge is at most 2 MiB, because a larger upload still occupies one connection and one core.
- Go has no priorities for goroutines, so a query gets priority by taking credit without waiting. Unfinished queries grow with their latency,
  which makes this a feedback loop. A quarter of the credit stays with the uploads, or a flood of queries would stop the sync.
- A paused worker would keep its credit until the transfer timed out, a minute later. The credit returns after 1.5 s without a byte.
- A queued upload gets keep-alives only while some holder of credit advances. Behind a blocked disk it therefore fails like a request to a paused store.

Forwarding was deleted, not replaced. It had saved 13% with 25 one-core workers when a segment held every bucket. Format 2 sends less than half
of those bytes, and its bucket objects would have had to be forwarded too. That loss was not measured again.

| | Before | After |
|---|---|---|
| Rules | 7 | 1 |
| Tuning constants | 20 | 3 |
| Lines of the files that held them | 436 | 160, and about 50 in the upload handler |

One segment of each worker proved too many for a slow store at 175 workers; [large-objects.md](large-objects.md#three-more-losses-at-a-slow-store) has the remedy.
