# Open: A restored meta source can take a minute to end a halt

## Found by

A model acting as an independent tester.

## Symptom

A restored meta source can take a minute to end a halt.

## Cause

The retry of that halt has a long backoff.

## Fix

Open. No fix has been tried.

## Test

`answers/restored_meta_source_waits_a_minute.py` runs as an expected failure.

## Cost

None.
