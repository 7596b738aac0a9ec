# One slowly read reply made a store refuse other clients

## Found by

A model acting as an independent tester.

## Symptom

With `query_memory_mb` 128, one download of `/v1/meta` made every `/archive/` request 503. One slowly read statement made every request 503, status and `/readyz` included.

## Cause

A request above half of the budget needed an empty one, and one above the whole excluded all others. The oldest slow reader was never aborted, whatever its size. Status shared the queue.

## Fix

Growing requests already had one overdraft. It now also serves admission, goes to the request that has waited longest, and does not count against the others. The bound is the same: the budget and one request.
A slow reader above half of the budget is aborted once another request has waited 2 s. Status, the probes and `getHealth` have a separate budget.
Holding newer requests back for an old waiter was rejected: beside one long download it stops every query until the waiter times out.

## Test

`TestOversizedAndSmallRequestsDoNotExcludeEachOther`, `TestOversizedSlowReaderIsAbortedOnceAnotherRequestNeedsItsMemory`, `TestStatusAndProbesAnswerWhileQueriesHoldAllMemory`.

## Cost

Up to 64 MiB more for status. Requests above three quarters of the budget still run one at a time. Speed not measured.
