# Open: `holders` fails on a slow store if most trust lines were removed

## Found by

A model acting as an independent tester.

## Symptom

`holders` fails on a slow store if most trust lines were removed.

## Cause

A page searches until it is full, and never ends by time.

## Fix

Open. No fix has been tried.

## Test

`proofs/holders_with_closed_lines_times_out.py` runs as an expected failure.

## Cost

None.
