# A hung retry was never copied

## Found by

A model acting as an independent tester.

## Symptom

A worker with a blocked disk held the retry of a blocked range. The halt stayed after the repair, beside an idle worker.

## Cause

Retries were exempt from the stall rule, because one that waits for a failing mirror also shows no progress.

## Fix

The stalled retry of the lowest range or header file is copied to another worker, and the stall timeout doubles with each copy. No copy is cancelled for stalling, since it may only be slow.
A stalled copy takes no slot; otherwise the copies would occupy every worker of a small cluster during an outage.

## Test

`TestHungRetryIsCopied`.

## Cost

During an outage, several workers ask for the lowest file instead of one. Not measured.
