# Archive downloads delayed the other peer reads of their segment

## Found by

A model acting as an independent tester.

## Symptom

While 64 clients downloaded the transactions files of one segment through other stores, a ledger of it took 0.30 s at the median, with `query_memory_mb` 256.

## Cause

The segment's share of the memory for peers is a FIFO semaphore, so a small read queued behind every request for 64 MiB.

## Fix

Derived files keep the share of one half, and other reads have their own of a quarter. The median was then 0.01 s, and 237 downloads finished against 217, in one run each on a loaded machine.

## Test

`TestLedgerReadDoesNotQueueBehindDerivedFiles` fails without the fix.

## Cost

Blocked reads of one segment can keep three quarters of the budget instead of half. Downloads from one segment still have only half: the tester counted 35% to 43% fewer than without shares, in three of four comparisons.
