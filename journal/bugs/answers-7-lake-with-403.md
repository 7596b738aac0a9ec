# A lake was never read from a server that forbids absent objects

## Found by

A model acting as an independent tester.

## Symptom

On a server that answers 403 for an absent object, a lake with another than the first path style halted the sync.

## Cause

The next style was tried only after a 404.

## Fix

While the style is unknown, a 403 also leads to the next one. It stays a transient answer if no style has the object.

## Test

`TestPathStyleIsFoundOnAServerThatForbidsAbsentObjects`.

## Cost

None known.
