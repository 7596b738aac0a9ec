# Half of the stores confirmed a leader that had been replaced

## Found by

A model acting as an independent tester.

## Symptom

Two coordinators and one of two stores were paused, the third coordinator re-formed the catalog, and the store was drained. When they resumed, it reported 2073 after 2124.

## Cause

[Half of the stores](leader-1-one-of-two-stores.md) intersect every majority, but the drain of a disconnected store changes the members without one.

## Fix

Half suffices only if every configured coordinator answers, during the read, that it is in this catalog, so that none leads another. A coordinator that has led another catalog rejoins under a new member ID, so a majority of the stores must also have confirmed the leader since the last change of those IDs. A single coordinator can be replaced unseen, and needs the majority.

Rejected: always requiring the majority, which stops status whenever one of two stores restarts; a flag for the drain, which leaves the wrong answer; and a notice from a store that stops, since it may start again under another leader.

Three coordinators that are all replaced at other addresses are [a later fix](leader3-2-replaced-coordinators.md).

## Test

`TestHalfOfTheStoresConfirmOnlyWhileNoCoordinatorHasLeft` and `TestHalfOfTheStoresDoNotConfirmASingleCoordinator` fail without the fix. `half_of_the_stores_confirm_old_leader.py` and `one_of_two_stores_stops_queries.py` pass. `verify_counts_one_store_twice.py` needs status with one of two stores, and is adapted to run three coordinators.

## Cost

With exactly half of the stores down, status and RPC fail if a coordinator is down or has rejoined since, and with a single coordinator outside `sync`. Otherwise each such read also asks both other coordinators; not measured.
