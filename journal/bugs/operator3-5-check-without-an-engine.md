# `check --engine none` disagreed with `sync`

## Found by

A model acting as an independent tester.

## Symptom

It reported a missing file above the last checkpoint that the sync reads, a regression of 33b463e. It accepted empty buckets, and a trusted hash below ledger 63.

## Cause

`check` did not round the target down to a checkpoint, and ignored the size that its probe of a bucket returned.

## Fix

It does both, and warns if the target becomes 0.

The first fix judged one mirror's answer, so a tester got a warning beside a good mirror. `GetSize` now asks the next mirror after an empty file.

## Test

`TestCheckWithoutAnEngineAgreesWithTheSync`, `TestEmptyBucketsOfOneMirrorAreNoLackOfHistory`, `check_rejects_one_empty_bucket.py` and `check_disagrees_with_sync.py`.

## Cost

None.
