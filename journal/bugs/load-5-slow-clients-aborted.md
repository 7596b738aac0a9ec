# Slow clients were aborted within the documented rate

## Found by

A model acting as an independent tester.

## Symptom

With `query_memory_mb` 128, 180 of 200 clients that paused for 8 s lost their reply, although 30 s are allowed. Slow, large request bodies got 503.

## Cause

An abort was the only way to free the memory of a slow client, and waiting requests fail before a stalled client can be told from a slow one.

## Fix

The budget first spills such a reply: the connection interrupts the blocked write, appends the rest to a temporary file with checksums, and sends it from there. The handler finishes and frees its memory.
That happens below TLS, whose state an interrupted write would break. A request body is received into such a file unless all bodies fit in half of their budget.

The files are bounded, and beyond that the abort remains: the store would otherwise refuse every other client for as long as the slow ones last.

## Test

`TestPausedDownloadFreesItsMemoryAndFinishes` and `TestSlowLargeBodiesDoNotAbortEachOther` fail without the fix. In `limits/slow_readers_are_aborted.py`, all 200 replies are now complete.
`limits/slow_readers_without_disk_space.py` shows the remainder, as an expected failure.

## Cost

Up to 2 GiB of disk. Under pressure, a store computes up to 256 MiB for a client that may never read them. A mutex for each write; speed not measured.
