# A following clone halted for a minute if its follower failed after the source had answered

## Found by

A model acting as an independent tester.

## Symptom

A follower had a lease without clone sources, and the tip got over a segment ahead, beside a lagging mirror or during an outage of the endpoint. The node halted as `unsupported` for 60 s, 700 ledgers behind a healthy source.

## Cause

[The earlier fix](tail-1-restarted-clone-ignores-source.md) retried the blocks once, when the answer of the source arrived. A lease that was older but failed later got the usual retry interval.

## Fix

Each lease records the sources' last ledger and whether the digests were known, and its block inherits both. The scheduler compares them with the current values at every step, so the order of events does not matter. A block is due at once and provisional if the sources have gained its next ledger, the end of that checkpoint, or the digests. This replaces the call on arrival. Other growth is ignored: a source that follows the tip would otherwise keep a real halt from settling.

## Test

`clones/clone_halts_for_a_minute.py` fails without the fix. `TestFailureWithOutdatedCloneInputIsRetriedOnce` covers both orders, and fails if the comparison or the retry is removed.

## Cost

A real halt is reported only after an attempt with the current input. A reported halt is withdrawn for one attempt at each of those three events.
