# Open: False sizes from a mirror can serialize the sync

## Found by

A model acting as an independent tester.

## Symptom

False sizes from a mirror can serialize the sync.

## Cause

The scheduler estimates load times from sizes that nothing proves.

## Fix

Open. No fix has been tried.

## Test

`mirrors/known_false_snapshot_size.py` runs as an expected failure.

## Cost

None.
