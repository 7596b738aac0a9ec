# Spilled replies on a blocked disk stopped all ledger queries

## Found by

A model acting as an independent tester.

## Symptom

With writes blocked and `query_memory_mb` 128, three bursts of 60 slow clients left every ledger query at 503, also after they had disconnected. This was a regression of [spilled replies](load-5-slow-clients-aborted.md).

## Cause

A handler writes its temporary file while it holds its grant. The watchdog of a store without peers never fails a write, since no other store could take its uploads.

## Fix

Temporary files have a watchdog of their own, which always fails an operation after 2.5 s, and later ones at once. The reply is then treated like one without disk space.

## Test

`TestTemporaryFileFailsOnABlockedDisk` and `limits/blocked_spill_stops_queries.py` fail without the fix.

## Cost

While the disk is blocked, a reply with unsent data in its file is aborted, and a request with part of its body there gets 503. Each operation takes one more goroutine, and a read one more copy; that was not measured.
