# A statement omitted a deposit that a contract swept in the same call

## Found by

A model acting as an independent tester.

## Symptom

One call paid 500 USD to an account and took it away with `transfer_from`. The statement and the history had neither row, with exit code 0.

## Cause

Both read only the ledgers of the account key, which needs the account in the envelope or a net change of a balance. The omitted rows add up to zero, so reconciliation could not notice.

## Fix

Statements and history also search the key of the account's address as an event topic, and merge the two lists of ledgers. An asset contract names both parties within the four indexed
topics. The asset filter searches it too, so it does not depend on the meta listing an unchanged trust line.

The alternative was to add account keys for events under a new `KeyRulesVersion`. Every node and restore would have rebuilt its index, with account queries unavailable meanwhile. The topic
key is in every index of the present rules, so stored data gives the right answer as it is.

## Test

`TestContractTransfersWithoutNetChangeAreListed`, for lumens and an issued asset. Nodes that commits 3b8b471 and 3652da2 had synced from the tester's chain gave both rows
after an upgrade, in one run each. Commit b07d963 takes no meta source, so it could not sync that chain.

## Cost

One more index search for each page, and reads of ledgers in which only another contract's event names the account. Not measured. No format changes.
