# A halted restore never read a repaired digest file again

## Found by

A model acting as an independent tester.

## Symptom

The halt outlasted the repair, and blamed the true `--content-digest`.

## Cause

The monitor of a clone source kept a mismatch of its digests for the whole leadership.

## Fix

It reads the digests again with a backoff of up to 20 s, until a source has supplied good ones.

## Test

`TestMonitorReadsWrongDigestsAgain`, and `clones/repaired_digests_are_not_reread.py`.

## Cost

With a wrong `--content-digest`, each source is read again at that rate: 32 bytes for each checkpoint.
