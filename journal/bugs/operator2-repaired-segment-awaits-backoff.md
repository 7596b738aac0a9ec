# Open: A restore with `--engine none` resumes up to 30 s after a repair

## Found by

A model acting as an independent tester.

## Symptom

A restore halts at a damaged segment of its backup. It was synced 24 s after the file was repaired.

## Cause

The clone planner's delay between the attempts for a damaged segment grows to `maxRetryDelay`, and nothing else notices the repair.

## Fix

Open. No fix has been tried. Each attempt downloads the segment, so a shorter delay multiplies the traffic of a halted restore. Polling the file's size and version would avoid that.

## Test

`restore/repaired_segment_awaits_backoff.py` runs as an expected failure.

## Cost

None.
