# Account history's movements omitted adjustments

## Found by

A model acting as an independent tester.

## Symptom

For a path payment that destroyed 100 XLM at protocol 4, `movements` had -100 and +100, but not the `adjustment` of -100 that the statement has.

## Cause

Movements were computed from one transaction, without balances, and an adjustment is a difference of balances.

## Fix

Movements are now selected from the statement's rows of that ledger. Using the change's own previous state, as the tester suggested, is not enough: meta before protocol 10 may omit it.

## Test

`TestStatementPropertiesOnRandomChains` compares the movements of each transaction with its rows.

## Cost

`account=` decodes all of the account's transactions in the ledger, and searches the index where the meta states no previous balance. Not measured.
