# A fault of the commit stage does not fire

## Found by

A CI run on an overloaded machine.

## Symptom

Seed 1 of the campaign failed once on an overloaded machine with `fault_not_fired`. The harness got no status between 48% and 98% of the sync.

## Cause

The harness holds that stage by delaying what the stores send to the coordinators, and looked for the stage only when a status arrived. Since the stores confirm each status, the hold delays that too.

## Fix

While the hold lasts, the harness compares the stores' disks with the latest status at each tick. The scenario and the checks are unchanged.

## Test

The campaign's seeds with that stage. The failure was not reproduced.

## Cost

None.

## Second reading

A second model found the harness weaker: a report is withheld for only 1 s, so by an earlier status a segment that had since been committed counted as uncommitted,
and the fault could fire outside its stage. With an earlier status, only a segment that appeared during the hold and within the last second now counts.
Seed 1, `kill-store`, `kill-worker` and `stale-leader` passed once each with every fault fired. A misplaced fault was not reproduced.
