# `verify --backup` accepted a forged pending merge

## Found by

A model, while it fixed related bugs.

## Symptom

A backup whose segment had valid checksums and a false `next.output` in a state file was reported intact. A restore refused that range and replayed it.

## Cause

Only a clone proved pending merges.

## Fix

`verify` and `backup` use the clone's proof. A merge that is committed after the backup's end has no proof, and neither has a shallow one whose next ledger has trusted meta or is beyond protocol 19.
The report has the first such checkpoint, and the other merges of that state file are still checked. The proof reads other ranges, so its failure counts only if those are intact.

## Test

`TestForgedPendingMergeIsFoundAndRepaired`.

## Cost

A few small reads for each segment before protocol 12; not measured. The report has the new key `unproven_merges_from`.
