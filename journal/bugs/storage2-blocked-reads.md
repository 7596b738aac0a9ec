# One store whose reads blocked stopped the watermark

## Found by

A model acting as an independent tester.

## Symptom

With the disk reads of one of three stores blocked, the watermark stood for over 25 s. A copy to that store never failed, so no healthy store received the segment.

## Cause

A store reads a received file back before it publishes it. The disk's watchdog covered only modifications, so the upload or copy hung while the store counted as writable.

## Fix

The watchdog also covers the reads of a file that is being written. The upload fails after 2.5 s, and the store reports a blocked disk. While any read is blocked, the leader also asks other holders to verify and keep a segment.

## Test

`TestCopyToADiskWithBlockedReadsFails`, `storage/blocked_reads_stop_watermark.py` and `storage/copy_to_blocked_store_never_ends.py`.

## Cost

A goroutine and a copy of the buffer for each such read. Not measured.
