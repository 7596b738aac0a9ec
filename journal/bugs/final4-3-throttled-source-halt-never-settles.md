# A halt beside a throttled clone source did not settle

## Found by

A model acting as an independent tester.

## Symptom

With 429 and `Retry-After: 600`, status was `halted` at watermark 550 with boundary 575 and `settled: false`. `sync --exit-when-synced` had not exited after 190 s.

## Cause

A block's boundary was the ledger before the failed file, and a halt settles once the watermark is there. But a follower below the endpoint's oldest ledger walks the headers before it replays anything, and no chunk replays the followers' ranges. Nothing could commit 551 to 575.

## Fix

While the followers own the range, their block is listed at the last ledger that the stores hold or the failed follower has uploaded. Leases and retries still use the ledger before the file.

## Test

`TestBlockOfAFollowerIsListedAtTheLastLedgerThatCanBeCommitted` and `clones/throttled_source_halt_never_settles.py` fail without the fix. The script's `sync` now exits 3 after 59 s. In single runs without `--exit-when-synced`, the node resumed when the throttling ended, and reported no halt if that was within `transient_timeout`.

## Cost

Such a block sets the state to `halted` as soon as it is due, like any other at the watermark, and not up to 20 s later.
