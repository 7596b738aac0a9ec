# Open: a slowly failing `admission_directory` delays a new leader's watermark

## Found by

A model acting as an independent tester.

## Symptom

With opens that failed after 8 s, the restart of the coordinator stalled the watermark of two stores for 8 to 10 s, and for 26 s with 16 s.

## Cause

By reading: the session waits for the running retry and then for its own attempt, and the [watchdog's](last4-3-admission-volume-blames-data-disk.md) timeout has doubled beyond the delay.

## Fix

None was tried. Writing in the background would let the store serve before its admission is durable.

## Test

`identity/admission_write_blocks_session.py` is an expected failure.

## Cost

None.
