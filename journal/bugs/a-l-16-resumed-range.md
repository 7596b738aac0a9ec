# A resumed download of a large derived bucket never finished

## Found by

A model acting as an independent tester.

## Symptom

A range of a bucket of 29 MB took 1.1 s. With half of that as its timeout, none of 20 attempts of a client received a byte.

## Cause

`Content-Range` needs the size of the file, so the reply waits for the whole derivation. That ended with its last request, and each retry started from nothing.

## Fix

A derivation that has its slot and is writing an archive file continues for a minute without a request. A retry joins it without a slot of its own. One that still waits for a slot ends at once.

The first byte still waits for the whole file. Two alternatives were rejected without a trial: a client may take a range that is shorter than requested for the rest of the file, and a 200 discards its progress.

## Test

`TestRangeRequestsThatTimeOutShareOneDerivation` fails without the fix. `TestAbandonedDerivationEndsAfterTheIdleTimeout`. In `limits/resumed_range_never_finishes.py`, the second attempt now succeeds.

## Cost

An abandoned request keeps a slot for up to a minute. Not measured.
