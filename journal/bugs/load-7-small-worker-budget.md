# A worker exceeded a budget of 128 MiB

## Found by

A model acting as an independent tester.

## Symptom

On a chain of 1,000 transactions a ledger, a worker had 171 and 172 MiB of anonymous memory.

## Cause

A heap profile had 50 MB of meta and 48 MB of transactions. The net changes from which the segment writer derives buckets pointed into the meta of up to 32 ledgers. The next checkpoint was always fetched, beside those of the engine and the writer.

## Fix

The writer copies the net changes once that meta exceeds a sixteenth of the chunk's memory. No checkpoint is fetched ahead of one that exceeds a twelfth of the heap. Both runs then had 105 MiB.

The same tester once saw a store at 2,395 MiB against a documented 1,920. That did not recur. With `query_memory_mb` 1024, `cache_mb` 512 and 2,000 clients that read random ledgers of this chain at 20 kB/s for 35 s,
commit e56eedc peaked at 1,779 MiB of anonymous memory and 1,818 MiB with mapped files. With [spilled replies](load-5-slow-clients-aborted.md), the peaks were 1,870 and 1,906 MiB. Each is one run, with four threads.

## Test

`TestLimitOnRetainedMetaFreesItAndKeepsTheBytes` and `TestLargeCheckpointKeepsItsReservationUntilTheNextIsNeeded` fail without the fix. `limits/small_worker_budget.py` passes.

## Cost

Such a worker waits for each checkpoint. The sync of 1,023 ledgers from a local mirror took 27 s against 34 s, in one run each on a loaded machine; a distant mirror was not measured.
