# A header file that the followers had passed halted the node

## Found by

A model acting as an independent tester.

## Symptom

After a restart beside a mirror that lacked the newest checkpoint for some seconds, a following node became `halted` after `publish_grace`, for a file that the mirror had.

## Cause

A failed walk was retried only while the stores lacked ledgers, but was always listed.

## Fix

The lowest failed header file is always retried. A failure is listed only while the watermark can depend on it, and is dropped once its segment is committed.

## Test

`TestHeaderFileThatFollowersHavePassedIsNoBlock`.

## Cost

None known.
