# A store that had left still counted as heard

## Found by

A model acting as a developer, by removing an exclusion of the recovery model.

## Symptom

During a cold start, a store connects on an empty directory and is stopped to get its own. If the other copy is lost meanwhile, the leader forms a new node, although the watermark always had a copy. Shown on the state machine only.

## Cause

A store counted as heard after its session had ended. The recovery model excluded the return with a newer disk.

## Fix

A cold start ends only while every awaited store is connected. The record of one that has left stays merged.

The stricter model then failed at seed 18299. A drain of a named store kept lowering the count after the only record with that name was wiped, so the store and its replacement counted twice. Such a drain now lapses with the name.

The model changed as follows:

| Part | Now |
|---|---|
| No newer disk after a store was heard | Removed |
| One member hears of every drain, and no unnamed non-member is drained | Removed with names or a members file. With neither, these are [non-members that pass for the node](k3-count-without-members-file.md). There the second now also covers a store that never joined: in seeds 22459 and 49578 such drains beside empty stores used up the count. The command refuses them without `--discard-last-copies` |
| Spare stores with a count | Restored. With a members file they connect at any time. Without it an outdated one follows the members, as in commit 3652da2. So does a drained store that returns empty: seed 20030 had `stores` empty non-members connect first |
| The liveness phase wiped each `Foreign` store | It wipes only disks with another ID than the reported node's. A wrong `Foreign` role fails, as does a new ID while a disk of the node remains |
| Members file, and [cold starts with a running coordinator](leader-5-follower-restart.md) | Three new modes |
| The members whose disks count as copies | Those of the saved record. Seed 3332 had counted a spare whose admission was never saved |
| Steps in a history | 600 instead of 480. The longer wait had left two modes at 985 and 994 reports, of the required 1,000 |

## Test

`TestStoreThatHasDisconnectedIsAwaitedAgain` and `TestDrainOfANamedStoreLapsesWithTheOnlyRecord` fail without the fixes. At commit 3450d3c the model passed 160,000 histories: 20,000 in each of its eight modes without read-only disks.

A longer run of the mode "count and lost disks" failed at seed 55881, which was [fixed later](leader3-4-earlier-catalog-beside-members.md). The catalog of an earlier, wholly lost node is restored, so the present node's store is foreign. All members of that catalog are then drained, and a new store reports 0. That takes the loss of the members file, no `store_names`, and `--discard-last-copies`.

## Cost

A store that fails during a cold start must return or be drained, even if it had connected.
