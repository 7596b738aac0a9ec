# A slow lookup alternates between two stores forever

## Found by

A helper who had not written 17de44e9 and was asked to break it. No release had the bug.

## Symptom

With each worker's downlink at 50 kB/s, all four workers stood still for good, after 466 moves of the same buckets. The commit before synced in 114 s.

## Cause

A move cancelled the running request. Once both stores had the bucket, each further move succeeded at once, so a reply that needed over 1.5 s never ended. The guard that half of the other stores must have answered did not help: a cancelled request counted as answered.

## Fix

A bucket never returns to a store that it left for lateness, unless its holder fails (f45c9411). The number of moves is thus bounded by the routes.

## Test

`mainjob/slow_lookup_alternates_between_stores.py` and `TestLookupEndsIfEveryStoreIsLate`.

## Cost

That case takes 122 s against 114, since each bucket can move twice in vain.
