# Abandoned requests to one store exhausted the memory of another

## Found by

A model acting as an independent tester.

## Symptom

Four clients that timed out and retried an archive file took the store that held it to 1,759 MiB, with `query_memory_mb` 256.

## Cause

Reads for peers had no admission, so every abandoned call derived its file at once, and to its end.

With only an admission, the script measured 531 MiB in one run and 788 MiB in another. The first guess was the encoding of replies after their grant had ended. But an idle store also showed 58 or 315 MiB: the difference is the size of the heap's ballast, which the runtime clears, and so makes resident, if its allocation reuses a page.

## Fix

Reads of files, ledgers and balances for peers wait for a budget of the size of `query_memory_mb`, and hold it until the reply is sent. It is not the clients' budget, in which two stores would wait for each other. An abandoned call leaves the queue, or stops deriving its file.

The pages of the ballast are released after its allocation. An idle store had about 260 MiB after 6 of 80 starts before, and after none of 80 since.

## Test

`TestFilesAreDerivedForPeersWithinTheMemoryBudget`, `TestAbandonedDerivationOfAFileStops`, `TestBallastIsNotResidentAfterEarlierAllocations`, and `limits/peer_read_memory.py`, which measured 339 and 356 MiB against its limit of 640.

## Cost

A store derives about one file for peers at a time for each 64 MiB of the budget. Speed not measured.
