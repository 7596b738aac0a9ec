# Open: A worker on a very slow link keeps its lease

## Found by

A model acting as an independent tester.

## Symptom

A worker on a very slow link keeps its lease.

## Cause

Any byte counts as progress.

## Fix

Open. No fix has been tried.

## Test

`mirrors/known_trickling_lease.py` runs as an expected failure.

## Cost

None.
