# An outage at the start of the lowest chunk never became a halt

## Found by

A model acting as an independent tester.

## Symptom

With every mirror down and the lowest chunk's worker restarted, the state stayed `syncing` for six transient timeouts, and `sync --exit-when-synced` did not exit.

## Cause

The failed start header counted as a bad snapshot, which is no block. The mark of a bad start expired after 20 s, before the next attempt had failed, so the search alternated between two starts.

## Fix

A transient failure of the header file before a range is a block if the ledgers before it are committed. A bad start stays marked while the chunk that would replay through it waits for its own snapshot.
The halt would still not settle, since each later range counted as work for a timeout of its own. It now settles once no lease has advanced for 12 s after a transient timeout.

## Test

`TestOutageAtTheStartOfTheLowestChunkIsASettledBlock`, `TestSearchForASnapshotOutlastsTransientTimeouts`.

## Cost

None known.
