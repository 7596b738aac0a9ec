# Open: a slow second lake delays a sync

## Found by

`meta/flaky_lake_moves_meta_to_slow_lake.py`, which had passed on the product code of fc031888 before.

## Symptom

The sync took 12 to 22 s in three runs, against 5 to 6 s in two runs of 3652da2. The script fails on fc031888 too. Without the fast lake's 503s, two runs took 4 and 20 s.

## Cause

Not found. The slow runs sent 150 to 295 requests to the slow lake, and the fast ones under 100.

## Fix

None was tried.

## Test

That script. It is not in `open.txt`, since its result depends on the machine's speed.

## Cost

None.
