# The drain of a read-only store hid its last copies, and left an earlier leader unfenced

## Found by

A model acting as an independent tester found the first symptom. A review and the recovery model found the others.

## Symptom

1. A draining read-only store that disconnected vanished from status, and another drain exited 0, although it held last copies.
2. A cancelled drain, or `sync` with a lower `--stores`, dropped it likewise.
3. In the model, the only store was replaced without having persisted the new epoch. It then confirmed the lower watermark of an earlier leader, which can still run after `--reform`.

## Cause

`ExcludeFromQuorums` removes such a store from the members before its segments are copied. Only members and connected stores were listed, and the removal required no acknowledgement.

## Fix

An excluded store is listed, and started by `sync`, until it is drained. A cancellation makes it a member again by a joint change, and is refused if that cannot start.

A store is excluded only once the stores that have persisted its drain intersect every quorum, as one of two does.

## Test

`TestOnlyMemberIsNotExcluded`, `TestExcludedStoreStaysListedWhileDisconnected`, `TestCancelledDrainKeepsAnExcludedStore`, `TestDrainingStoreThatIsNoMemberIsNotOmitted`, `drains/draining_store_vanishes.py` and `storage/only_store_is_read_only.py`.

Each mode of `TestModelNeverMovesTheWatermarkBackward` also runs with read-only disks. In histories without a lost disk or a gone store, it checks that no majority confirms a former leader with a lower watermark. 120,000 histories with read-only disks passed; they had 4,090 exclusions. Seed 4493 showed a defect of the model, which counted a spare as a member once the last member was drained.

## Cost

If more than half of the members are read-only, as the only store is, the drain exits 4. The operator stops the store once its segments are copied, and drains it again.
