# Open: A slow mirror keeps a large bucket beside an idle fast one

## Found by

A model acting as an independent tester.

## Symptom

A slow mirror keeps a large bucket beside an idle fast one.

## Cause

No rule compares the remaining time with a restart elsewhere.

## Fix

Open. No fix has been tried.

## Test

`mirrors/slow_mirror_keeps_bucket.py` runs as an expected failure.

## Cost

None.
