# Requests to /rpc took a store to gigabytes

## Found by

A model acting as an independent tester.

## Symptom

64 bodies of 512 KiB such as `[1,1,...]` took a store with `query_memory_mb` 128 beyond 3 GiB.

## Cause

Every element was parsed before the batch was counted, and bodies, the parser and decoded parameters were in no budget.

## Fix

A batch is counted without decoding its elements. A body above 2 KiB is read and parsed within a budget of 64 MiB, which aborts slow senders under pressure. It is not the query budget, for which the same request waits next. Parameters add 200 times their size to the cost of their method.

## Test

`TestOversizedBatchIsRefusedBeforeItsElementsAreParsed`, `TestLargeRPCBodiesAreReadWithinABudgetThatSmallOnesBypass`.

## Cost

A batch is scanned once more. Not measured.
