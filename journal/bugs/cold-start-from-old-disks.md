# A cold start from old disks lowered the watermark

## Found by

Models acting as independent testers.

## Symptom

| The newest record was on | Watermark |
|---|---|
| A store that the old disks had forgotten, and that was 4 s late | 2205 to 2185 |
| An added store that `store_names` lacked | 2092 to 2053 |
| The replacement of a store that the operator then removed again | 2096 to 2053 |
| The last of three coordinators, while every other disk was empty | 2047 to 0 |

## Cause

The cold start reported the newest record of the members that it knew. It ignored the stores' `Committed`, and a new node needed only a majority of its coordinators.

## Fix

It [withholds the watermark](../cold-start-guard.md#the-tip-rule) unless the disks exclude a later record. A removal beside such disks needs `--unsafe`, and a new node waits for every coordinator.

## Test

The scripts `consensus/k1_*`, `k2_*`, `k3_*` and `cold_start_skips_last_coordinator.py`, the simulator's kind `old-disks`, and `recovery_test.go` in `consensus` and `coordinator`.
`catalog_between_drain_and_replacement.py` and `outdated_members_file.py` no longer edit `store_names`, and both show the bug on c11488c6.

## Cost

[Time without a status](../cold-start-guard.md#costs), and format 4 of a member's files. Snapshots of devices during an unfinished sync remain a known issue.
