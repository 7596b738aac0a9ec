# An outage at the start of a chunk was handled as an engine failure

## Found by

A model acting as an independent tester.

## Symptom

A worker whose proxy answered 502 took over a chunk. After `transient_timeout` the sync halted for a minute with the undocumented cause `bad_snapshot`, although the mirror and the other workers were healthy.
After an outage of all mirrors in which a worker restarted, the sync resumed 62 s after their return, and otherwise after 4 s.

## Cause

The block for a transient failure of a chunk's start header kept the outcome `bad_snapshot`. The scheduler treats every cause but `no_good_copy` as an engine failure: it asks no other worker, cancels the leases above, and retries once a minute.

## Fix

That block has the cause `no_good_copy`. With that change alone, each failed retry moved the next to an earlier snapshot, down to genesis. So the start of a chunk that is blocked at its own start header is not marked as bad,
since an earlier start needs the same file. A follower still moves to an earlier start, because the network may have those ledgers.

A retry that stalled on a busy worker was copied to the worker that had failed, and was cancelled in favour of that copy when it resumed, again and again. A retry that is still loading now displaces no other lease. The first version exempted only one without any progress, but a failing worker may still fetch a header file.

A second tester found two regressions, both with a short `transient_timeout`:

- The chunks above the block now run on and fail, and each failure doubled the span of bad starts, which moved the retry towards genesis. A header file that fails transiently now rules out only its own start.
- A leader that started during the outage had verified no checkpoint, so the halt waited for `publish_grace`, without an error. Below the newest checkpoint it now waits only if some mirror lacks the file.

## Test

`TestOutageOfOneWorkerAtTheStartOfAChunkIsNoBlock`, `TestOutageAtTheStartOfAChunkEndsSoonAfterTheRepair` and `TestRetryThatResumesIsNotCancelledByACopyWithoutProgress` fail without the fix. `TestBadSnapshotAfterAnOutageAtItsStartIsReplayedThrough` covers a snapshot that is also bad.
`mirrors/start_header_outage_of_one_worker.py` and `mirrors/outage_halt_outlasts_repair.py`.
The later fixes have `TestRetryThatResumesIsNotCancelledByACopyThatHasFetchedAFile`, `TestOutageAboveTheLowestChunkDoesNotMoveItsRetry` and `TestOutageOfEveryMirrorIsDueBelowTheNewestCheckpoint`,
with `retry_cancelled_by_copy_with_headers.py`, `outage_moves_retry_to_genesis.py` and `no_halt_after_restart_in_outage.py` in `mirrors/`.

## Cost

The halt follows the rules of any other file. It appears about 6 s later for each of the two workers that confirm it, and in the newest checkpoint not before `publish_grace`.
With a `transient_timeout` below `publish_grace`, a restart during an outage still meets the known false halt beside an endpoint that has every ledger.
The halt still appears if the [confirming retry waits for a connection](record5-2-queued-retry-confirms-halt.md).
