# A deposit by a contract call lost its muxed ID or its memo

## Found by

A model acting as an independent tester.

## Symptom

The search for a customer said "No movement matches" in four cases:

- A call of `transfer` paid an asset to a muxed address of its issuer.
- A call with a memo paid a contract.
- A token's event had a `to_muxed_id` that is a string or bytes.
- A failed call named several muxed IDs of one account, and the search was not for the first.

## Cause

An asset's contract emits a transfer to its issuer as a `burn`, without the ID, and movements read only the event. A contract's rows skipped the memo, since the test for "names the account" knows no contracts.
The parser of events read only a `u64`. The list of other payments had one row for each operation.

## Fix

The movement of a burn takes the ID from the operation's own call of `transfer`, so statements, the page and Parquet all have it. After a nested call the search reports an `unattributed_contract_call`; see [Finding every deposit](../finding-every-deposit.md).
A contract's rows have the memo of every call. A string or bytes in `to_muxed_id` is the memo of the recipient's row. Other payments have one row for each muxed ID.

## Test

`TestEveryMethodFindsEveryDeposit`, `TestSearchReportsEachMuxedIDOfACallWithoutAMatchingMovement`, `clients/search_misses_contract_deposit_to_issuer.py` and `clients/contract_deposit_loses_memo.py`.

## Cost

The rows of a ledger changed, so the cursors of searches, of issuers' statements and of tokens' statements have new versions. The index is unchanged.
