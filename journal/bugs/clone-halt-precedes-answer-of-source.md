# A restarted clone reported a settled halt before it had asked its source

## Found by

A model acting as an independent tester.

## Symptom

A clone that closes ledgers from meta restarted within a segment of the tip, and below the endpoint's oldest ledger. `sync --exit-when-synced` exited 1 with `unsupported` in 5 of 5 runs, although the source had every ledger.

## Cause

Such a leader polls its sources only once a block is due, and the same step made that block a settled halt.

## Fix

A block is provisional, and so no halt, until every source has given a definite answer or 10 s have passed, and [while its lease had less input than a new one would](clone-failed-lease-has-outdated-sources.md). A provisional block starts the polling and keeps it running.

## Test

`clones/restarted_clone_exits_on_false_halt.py` and `TestBlockedFollowerIsRetriedOnceACloneSourceHasItsLedgers` fail without the fix. `TestLeaderAwaitsTheFirstAnswerOfItsCloneSources` covers the timeout. `TestHaltIsReportedOnceTheCloneSourceHasFailed` shows that a real halt settles if the source is down or lacks the ledgers.

## Cost

A real halt of a node with `--clone-from` is reported up to 10 s later if a source is down.
