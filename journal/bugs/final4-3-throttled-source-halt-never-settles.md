# Open: a halt beside a throttled clone source does not settle

## Found by

A model acting as an independent tester.

## Symptom

With 429 and `Retry-After: 600`, status was `halted` at watermark 550 with boundary 575 and `settled: false`. `sync --exit-when-synced` had not exited after 190 s.

## Cause

By reading: the listed failure is that of the header walk above the watermark, and a halt settles only once the watermark has reached its boundary.

## Fix

None was tried.

## Test

`restore/throttled_source_halt_never_settles.py` is an expected failure.

## Cost

None.
