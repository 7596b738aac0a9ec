# A slow second lake delayed a sync

## Found by

`meta/flaky_lake_moves_meta_to_slow_lake.py`, which had passed on the product code of fc031888 before.

## Symptom

The sync took 12 to 22 s in three runs, against 5 to 6 s in two runs of 3652da2. The script fails on fc031888 too. Without the fast lake's 503s, two runs took 4 and 20 s.

## Cause

A checkpoint takes its batches from one source, so that a repair can find the stitched meta. That source was the one that served the first batch. One exploratory request or one failover thus sent
64 requests to a lake that answers 8 a second. A failed refetch of one substituted batch did the same, since the next step prefers the source that stood in.

## Fix

After the first batch, a source with the same batch size that is measured to be four times faster gets the rest. A refetch from the main source has three rounds.
A source that has not served anything yet is never preferred, so the first checkpoints can still go to a slow one.

| Build | Runs of the script, measured at a load average near 200 | Over 8 s |
|---|---|---|
| Before | 12, from 4.2 to 24.8 s | 10.0, 15.0, 24.8 |
| The first change alone | 12, from 3.3 to 12.6 s | 12.6 |
| Both | 12, from 4.1 to 9.0 s | 9.0 |

The first two rows alternated. The cause of the last 9.0 s was not examined.

## Test

`TestOneBatchFromASlowSourceDoesNotMoveItsCheckpointThere` and `TestFailedRefetchDoesNotMoveACheckpointToASlowSource` each fail without one of the changes.

## Cost

A checkpoint may have one more change of source, after its first batch.
