# One download made a store refuse balances, history and statements

## Found by

A model acting as an independent tester.

## Symptom

With `query_memory_mb` 128 and 2,500 transactions a ledger, even a request for one account was 503 while a statement was downloaded.

## Cause

Each reserved memory for 16 or 32 parallel reads of the largest ledger. That exceeded the budget, so each needed the one overdraft, which the download kept.

## Fix

A request is admitted with as many parallel reads as fit in a quarter of the budget, and at least one. Its reads keep to that number.

## Test

`TestOneRequestForLargeLedgersExcludesNoAccountQuery`, `limits/one_download_blocks_account_queries.py` and `limits/slow_download_blocks_queries.py`.

## Cost

A request on a store with little memory for its ledgers reads fewer at once; not measured. Requests still run one at a time if a ledger exceeds about a fifth of the budget.
