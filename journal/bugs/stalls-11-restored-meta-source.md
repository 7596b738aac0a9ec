# A restored meta source took up to a minute to end a halt

## Found by

A model acting as an independent tester.

## Symptom

The sync resumed 52 s after `mirror add`.

## Cause

A change of the sources did not shorten the backoff of a ledger that the engine could not close.

## Fix

A change of the mirrors, meta sources or endpoints makes those blocks and the lowest one due at once, and the others within 5 s.

## Test

`TestChangeOfSourcesRetriesAnEngineFailureAtOnce`.

## Cost

None.
