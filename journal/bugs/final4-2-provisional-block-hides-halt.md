# A provisional block hid the halt of a restarted clone

## Found by

A model acting as an independent tester.

## Symptom

A source served its manifest and headers, and 503 for ledgers. The clone stayed `syncing` for 150 s, and `sync --exit-when-synced` did not exit. Before provisional blocks it exited in 26 s.

## Cause

Only a new block replaced the clone input of the old one. Each retry failed at its start, which adds no block, and the starts cycled without reaching ledger 1.

## Fix

A lease whose start fails for a whole transient timeout counts as an attempt at the blocks in its way. After a definite answer they stay provisional, since an earlier start may succeed.

## Test

`TestOutageAtTheStartOfARetryEndsAProvisionalBlock` fails without the fix. `clones/provisional_block_hides_halt.py`.

## Cost

The halt has the cause of the first failure, `unsupported`, and not that of the outage, as it had before provisional blocks.
