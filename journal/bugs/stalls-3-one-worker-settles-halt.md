# Open: One worker's missing files can cause a halt beside idle workers

## Found by

A model acting as an independent tester.

## Symptom

One worker's missing files can cause a halt beside idle workers.

## Cause

A halt settles before another worker has tried.

## Fix

Open. One attempt confirmed the lowest block on another worker at once, and hid failures that only one worker had seen. Its test and the script still failed, so it was reverted.

## Test

`mirrors/one_worker_settles_false_halt.py` runs as an expected failure.

## Cost

None.
