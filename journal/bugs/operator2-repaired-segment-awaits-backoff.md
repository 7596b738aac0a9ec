# A restore with `--engine none` resumes up to 30 s after a repair

## Found by

A model acting as an independent tester.

## Symptom

A restore halts at a damaged segment of its backup. It was synced 24 s after the file was repaired.

## Cause

The clone planner's delay between the attempts for a damaged segment grows to `maxRetryDelay`, and nothing else notices the repair.

## Fix

The lowest needed range, which blocks the watermark, is requested again 2 s after each failure. Once it is stored, the next failed range is the lowest, and is due at once. The others keep their backoff, so the added
traffic does not grow with the number of damaged files.

Polling each file's size and version was rejected: a range also depends on objects and on other segments, and a source node has no versions.

## Test

`TestOnlyTheLowestFailedRangePollsForARepair` fails without the fix. `clones/repaired_segment_awaits_backoff.py` passes.

## Cost

A halted restore downloads that one range 2 s after each attempt, where it waited up to 30 s.
