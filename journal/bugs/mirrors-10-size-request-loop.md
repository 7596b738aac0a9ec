# Open: A request for a size that gets 416 is repeated without a backoff

## Found by

A model acting as an independent tester.

## Symptom

A request for a size that gets 416 is repeated without a backoff.

## Cause

The restart records no answer.

## Fix

Open. No fix has been tried.

## Test

`mirrors/size_request_loop.py` runs as an expected failure.

## Cost

None.
