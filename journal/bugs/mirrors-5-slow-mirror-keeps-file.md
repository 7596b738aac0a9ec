# Open: After a short outage of the good mirror, a slow mirror keeps a file

## Found by

A model acting as an independent tester.

## Symptom

After a short outage of the good mirror, a slow mirror keeps a file.

## Cause

A fetch abandons a mirror only once, and spends that while the other still fails.

## Fix

Open. No fix has been tried.

## Test

`mirrors/slow_mirror_keeps_file.py` runs as an expected failure.

## Cost

None.
