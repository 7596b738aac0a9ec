# On a slow disk, a smaller request for balances was no faster

## Found by

`reports/balances_batch_never_shrinks.py`, which timed out after 140 s on a busy machine.

## Symptom

With 60 ms for each read, `balances` shrank its batch to 156 accounts after timeouts. Each of those requests took 9.5 to 10.1 s, as long as one for 2,500 accounts.

## Cause

A request searched the index in parallel calls of 256 key sets, and a call reads its pages one after another. With two key sets an account, 156 accounts were one call of 160 reads and a small one.
So a smaller batch lost parallelism as fast as it lost work. A quiet machine passed only because the batch of 2,500 stayed within the time limit.

## Fix

A request spreads its key sets over all 32 parallel calls, with 16 to 256 in each.

| Build | `balances` of the script, measured once each at a load average of 50 to 80 |
|---|---|
| Before | Over 140 s, for about 7,200 of 9,999 accounts |
| After | 46 s |

## Test

`TestSmallerSearchTakesLessTimeOnASlowDisk`, in virtual time. The script is unchanged.

## Cost

A request with 17 to 8,000 key sets makes up to 32 searches, where it made 1 to 32.
The fake store of `TestPagesOfHoldersAdvanceOnASlowStore` now runs one lookup at a time, so that parallel calls do not make it faster. Its assertions are unchanged.
