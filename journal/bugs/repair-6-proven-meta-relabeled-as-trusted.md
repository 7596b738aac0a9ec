# A repair labeled proven meta as trusted

## Found by

A model acting as an independent tester.

## Symptom

Every copy of a segment was lost, and one of two lakes had forged fees. The repair stored the right meta, but as `trusted_meta`, although no source was trusted. Commit 3652da2 does the same.

## Cause

A repair accepts a copy that contradicts the results, since the stitched one may, and then selects the copy with the stitched digest. That copy counted as proven only if the
replaced one had the method `proven_meta`, although a forged fee leaves the state after the ledger proven.

## Fix

The prover marks a trusted ledger whose final entries are those of the proven state. The selected copy is proven if it has the same final entries and agrees with the results.
Segments that were already relabeled keep their label.

## Test

`TestSelectedMetaIsProvenIfTheReplacedCopyGaveTheState` and `meta/repair_marks_proven_meta_as_trusted.py`.

## Cost

None.
