# A request for a size that got 416 was repeated without a backoff

## Found by

A model acting as an independent tester.

## Symptom

The coordinator sent over 1,000 requests a second for an empty file.

## Cause

The fetch restarted for the whole file without recording an answer, but a request for a size always asks for one byte.

## Fix

For a probe, that reply is the definite answer of the mirror.

## Test

`TestUnsatisfiableSizeRequestIsNotRepeated`.

## Cost

None.
