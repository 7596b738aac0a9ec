# Statements showed negative balances

## Found by

A model acting as an independent tester.

## Symptom

An account with 30 XLM turned 1,000 XLM into 1,100 through offers, and its statement showed -970 XLM. The recorded public ledgers had 9 negative rows.

## Cause

Rows had the order of the CAP-67 events: debit, trades, credit. A strict-receive payment, and so a plain payment of an issued asset, runs backward: credit, last hop to first hop, debit.
Three of the recorded rows had another cause, which the new check found: a bug of protocol 4 funded a debit above the balance, and its `adjustment` came last.

## Fix

`movement.OrderByExecution` gives the statement the order of execution; the events keep theirs. An adjustment that funds a debit precedes it.

## Test

`TestStatementPropertiesOnRandomChains` checks, for five accounts with amounts near their balances, that no balance is negative, that each follows the one before, and that every filter
selects exactly its rows. It runs 127 ledgers at 4 protocols, and passed once with 1,023 ledgers at 16. `TestRowsOfRealLedgersAddUpWithoutAdjustmentsFromProtocol8` refuses a negative balance in every recorded file.

## Cost

The order of rows within such an operation changes. Speed: not measured.
