# One store without a mirror's files makes chunks load whole snapshots (S21)

## Found by

A tester of the release, with `mainjob/store_without_mirror_causes_fallbacks.py`.

## Symptom

One store lacked the mount of a directory mirror. Chunks whose deep buckets ranked that store first fell back to whole snapshots, and status blamed the intact mirror.

## Cause

The worker took one store's "not found" for a statement about the bucket. It is only a statement about that store.

## Fix

`routeFailures` in `worker/bucket_query.go` collects the outcome of all three routes. A refusal is final only if no connected store that is neither silent nor blocked may still supply the bucket.

Left open: if all three routes of a bucket lack the mirror and a fourth store has it, the chunk still falls back. That costs time, and no answer is wrong.

## Test

The script, and `TestBucketIsAbsentOnlyIfEveryStoreSaysSo`.

## Cost

A bucket without any good copy is sought by three stores before the chunk falls back.
