# Correcting a trusted lake halted the node

## Found by

A model acting as an independent tester.

## Symptom

A ledger of the last, short segment was stitched as `trusted_meta`. After the operator corrected the lake, the node halted with no good copy of the stitched meta. Removing `#trusted=true` instead halted it too.

## Cause

Extending a short segment replays it. The stores' copy failed the state check, and neither the fallback to trust nor the selection by digest considered that copy.

## Fix

The input carries the stores' copy as `StitchedMeta`. It is the first candidate of the selection, and is trusted if no source has a proven copy; the stitched digest still decides. A selected copy counts as proven only if its states and final entries equal those of the proven copy, so the range keeps its mark.

## Test

`TestStitchedTrustedMetaNeedsNoSource` fails in both cases without the fix. `repaired_trusted_lake_halts.py` and its control pass.

## Cost

Not measured.
