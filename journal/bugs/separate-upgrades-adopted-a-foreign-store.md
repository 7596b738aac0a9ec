# Two runs of `upgrade` adopted another node's store

## Found by

A model acting as an independent tester.

## Symptom

At an upgrade from 3652da2, the only store had the disk of a node on a fork. `upgrade` ran once on each machine. The node then reported the fork's watermark, and served its ledgers.

## Cause

The comparison of a store with the coordinators ran only over the directories of one command. The cold start took the highest watermark, and the store served its own ledgers even without one.

## Fix

The comparison is now `consensus.CheckMigratedStores`, and a condition of the cold start, which hears every member. `upgrade` calls the same function to refuse early.
An adopted directory starts without a committed ledger, so its store serves nothing before that cold start.

A digest of the first directory's members in the generated `node_id` was rejected. It compares each directory with only one other, and a configured ID has none.

The evidence is still the members' addresses. A foreign store passes if its node used the same name and address, or if no coordinator has a record.

## Test

`TestColdStartRefusesAMigratedStoreThatNoMemberConfirms`, `TestAdoptedStoreHasNoCommittedLedger` and `identity/separate_upgrades_adopt_foreign_store.py`.

## Cost

After an upgrade from before ad0d03ff, stores answer only once every member has started. A single store at a new address, beside a restored coordinator, needs that coordinator's directory moved away.
