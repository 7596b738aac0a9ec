# After a kill of every process, the newest reported ledgers needed a coordinator

## Found by

A model acting as an independent tester.

## Symptom

Stores that held those ledgers answered 503 until a leader returned.

## Cause

A store persisted the reported ledger up to 250 ms late.

## Fix

A store writes the reported ledger before it gives a client that watermark. A store whose record is ahead of its reported ledger asks the others once a second, and adopts theirs if both records are of the same leadership. A reply waits at most 100 ms for a write, since a blocked disk must not end status.

Serving up to the watermark of a majority of the records was rejected. The leader may not have counted that majority yet, so a ledger could be served and then be refused as not synced.

## Test

`TestWatermarkIsOnDiskBeforeAClientReceivesIt`, `TestStoreLearnsTheReportedLedgerFromAPeer`, and `consensus/stitched_ledger_refused_after_power_loss.py`.

## Cost

A store's first reply with a new watermark waits for one synced write. Not measured. If the store that replied stays down too, the ledgers of the last 250 ms may still need a leader.
