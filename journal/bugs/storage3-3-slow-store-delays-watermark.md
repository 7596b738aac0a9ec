# One store with a slow `fsync` held back the watermark, and was not named

## Found by

A model acting as an independent tester.

## Symptom

With three stores, two replicas, a ledger each second and an `fsync` of 3.5 s on one store, the lag grew by 0.7 ledgers a second and status had no error. 3652da2 has the bug too.

## Cause

The watchdog doubles its timeout after a blocked call returns. The store then counted as healthy, and received every ledger of its aligned ranges.

## Fix

A disk is slow for 10 s after a blockage ends, or after a call exceeds 2.5 s under a doubled timeout. Status names it, and `RankStores` ranks its store last.
It stays writable, since the replicas may need it. A busy disk that has never counted as blocked is not affected.

An `fsync` below 2.5 s is [still not detected](storage-fsync-below-timeout.md). The tester saw a lag with 2 s and a ledger each second, and none with a ledger every 5 s.

## Test

`TestStoreWithASlowDiskIsRankedLast` fails without the fix. `TestWatchdogReportsASlowDiskWhileItsCallsExceedTheTimeout` tests the new method.
In one run of `testdata/bugs/storage/slow_store_delays_watermark.py`, all ten samples had a lag of 0 and named the disk.
A first version ignored the end of a blockage: one sample had no error, and the lag reached 10 ledgers.

## Cost

A disk that has blocked once is named and ranked last for 10 s more. The store's report and the list of stores each have one more field.
