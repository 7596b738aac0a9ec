# Open: A padded bucket can fill a worker's disk if the good mirror fails once, or two mirrors pad it

## Found by

A model acting as an independent tester.

## Symptom

A padded bucket can fill a worker's disk if the good mirror fails once, or two mirrors pad it.

## Cause

A mirror that has failed ranks below an avoided one, and each postponement raises the allowance.

## Fix

Open. No fix has been tried.

## Test

`load/padded_bucket_returns.py` runs as an expected failure.

## Cost

None.
