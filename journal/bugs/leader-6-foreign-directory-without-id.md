# Another chain's directory without a node ID was merged

## Found by

A model acting as an independent tester.

## Symptom

At the first start after the upgrade, a directory that commit 3652da2 wrote for a longer fork left a false watermark. Later, that of a shorter fork joined, and its files moved to `foreign/`. After a rollback to that commit, which removes the ID from a record, and a second upgrade, a member was refused as another node.

## Cause

Two records without an ID counted as one node, and a record with an ID always counted as the newer one.

## Fix

A store's hello samples its checkpoint digests: the last 1,024, and up to 1,024 at multiples of a power of two. If either of two records lacks an ID, their digests must agree with each other and with the leader's.

Digests cannot tell two nodes of one chain apart, nor a fork above the lower watermark. A record that would change the leader's state must therefore also have a member in common with the others, by name and address. `sync` changes all addresses in each run, so an older record is exempt, and so is a catalog whose addresses no store confirms. Outside `sync`, a catalog with one member is not exempt.

The only store of `sync` was at first compared by content alone, and so adopted with a longer chain that forks above the catalog's watermark and every trusted hash. A catalog restored from an earlier run gives the same inputs: a newer record, other ports, and no contradiction. Since nothing tells the two apart, both are now refused if the record's watermark is above the catalog's.

Records are merged by descending epoch, so those of a rollback count.

## Test

`TestRecordsWithoutANodeID`, `TestShorterForkWithoutANodeIDIsRefused`, `TestOnlyStoreWithoutANodeIDNeedsTheAddressOfTheCatalog`, `identity/only_store_is_foreign_at_upgrade.py`, `identity/only_store_of_sync_is_foreign_at_upgrade.py`, `identity/foreign_directory_without_id.py`, also with `--at-upgrade`, and `identity/rollback_makes_member_foreign.py`, also with `--one-store`.

## Cost

At most 2,048 entries of 8 bytes and their indexes in each hello. If the catalog is lost at the upgrade, a restored disk without any present address needs the operator. So does a catalog from before the upgrade whose only store has since had another address, and under `sync` also a higher watermark.
