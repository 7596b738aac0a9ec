# Account history omitted trades that cancel

## Found by

A model acting as an independent tester.

## Symptom

A path payment crossed two offers of an issuer. Its statement had trades of -500 and +500 XLM, and its history lacked the transaction.

## Cause

History tested net changes of balances, and the statement read the trades from the result.

## Fix

`statement.IsInHistory` also lists a transaction for which the statement's own code finds a row. The index already had the ledger, since the offers change.

## Test

`TestStatementPropertiesOnRandomChains` requires every transaction of a statement in the history.

## Cost

Transactions that mention the account without naming it or changing its balance are decoded. Not measured.
