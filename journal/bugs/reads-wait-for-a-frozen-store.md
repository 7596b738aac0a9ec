# Reads wait for a frozen store although a running one can answer

## Found by

A model that read the code, after the queries of a sync on 175 workers had missed their promise beside a frozen zone (S30, K25).

## Symptom

With one holder of a segment frozen, on virtual time:

| Read | Before | After |
|---|---|---|
| The running holder gets its mark 20 ms after the request | 1.01 s | Under 100 ms |
| It gets the mark from a peer, not from the leader | 3.01 s, which is the limit at which a read is refused | Under 1.3 s |
| The running holder replies after 1.2 s | 2.21 s | Under 1.3 s |
| A worker's lookups of a bucket and a state that no store has | 2 s | Under 100 ms |

## Cause

A read that the first holders cannot answer asks every store, frozen ones included, and its retries began only once all had replied or 1 s had passed.
At that second it also dropped its calls, and asked a slow holder for the same work again. Polls and the requests for marks waited for every store.
A running store that a hedge had overtaken left the plans for a second, even if it had the only copy, so each read of its segments went to all stores.

## Fix

Routed reads and searches share one loop, in `stages.go`. It keeps its calls until the read's timeout. While it waits, it asks the known holders of the missing ledger again, from 10 ms on.
Disconnected stores are in the last stage, and a poll gives them 25 ms. A store that has failed is asked after the healthy holders, but before the stores that hold nothing.
The proof of a search is unchanged: the coverage in the replies.

## Test

`internal/store/absent_peer_test.go`.

## Cost

A disconnected store that runs, and has the only copy, is asked one or two round trips later. If it needs over 25 ms, a worker gets its bucket from a mirror.
