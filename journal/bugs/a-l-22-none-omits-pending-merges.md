# Open: `--engine none` serves state files without their pending merges before protocol 12

## Found by

A model acting as an independent tester.

## Symptom

`--engine none` serves state files without their pending merges before protocol 12.

## Cause

That engine computes no merges, and clears the mirrors' claims because no hash covers them.

## Fix

Open. No fix has been tried.

## Test

`operator/known_none_omits_pending_merges.py` runs as an expected failure.

## Cost

None.
