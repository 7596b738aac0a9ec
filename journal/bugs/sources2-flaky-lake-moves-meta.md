# Rare failures of a fast lake moved most of the meta to a slow one

## Found by

A model acting as an independent tester.

## Symptom

With a 503 for every 50th request, a sync took 19 to 40 s, against 8 s with 3652da2. No release had this bug.

## Cause

After one failover, [the rest of the checkpoint](m-z-8-mixed-meta-sources.md) was fetched again from the substitute, however slow.

## Fix

The substituted ledgers are first fetched again from the source of the most ledgers. The substitute is preferred only if that fails.

## Test

`TestSingleFailoverIsRefetchedFromTheMainSource`. `meta/flaky_lake_moves_meta_to_slow_lake.py` took 3.2 s in one run.

## Cost

One more attempt for a checkpoint whose main source keeps failing. Not measured.
