# Open: Status does not name an unusable second endpoint

## Found by

A model acting as an independent tester.

## Symptom

Status does not name an unusable second endpoint.

## Cause

A poll reports an error only if every endpoint fails.

## Fix

Open. No fix has been tried.

## Test

`stalls/unusable_second_endpoint_is_silent.py` runs as an expected failure.

## Cost

None.
