# Abandoned requests to one store exhausted the memory of another

## Found by

A model acting as an independent tester.

## Symptom

Four clients that timed out and retried an archive file took the store that held it to 1,759 MiB, with `query_memory_mb` 256.

## Cause

Reads for peers had no admission, so every abandoned call derived its file at once.

## Fix

Reads of files, ledgers and balances for peers wait for a budget of the size of `query_memory_mb`, and an abandoned call leaves the queue. It is not the clients' budget, in which two stores would wait for each other. A derivation that has started still runs to its end, within its grant.

## Test

`TestFilesAreDerivedForPeersWithinTheMemoryBudget`.

The fix is partial: the script measured 531 MiB in one run and 788 MiB in another, against its limit of 640 and 1,606 before.

## Cost

A store derives about one file for peers at a time for each 64 MiB of the budget. Speed not measured.
