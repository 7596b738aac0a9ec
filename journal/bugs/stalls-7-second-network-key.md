# Open: Of two network URLs that differ only in their query, only the first supplies meta to chunks

## Found by

A model acting as an independent tester.

## Symptom

Of two network URLs that differ only in their query, only the first supplies meta to chunks.

## Cause

The members of the pool are named without the query.

## Fix

Open. No fix has been tried.

## Test

`answers/second_network_key_unused_for_meta.py` runs as an expected failure.

## Cost

None.
