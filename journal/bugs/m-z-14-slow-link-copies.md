# Open: Copies between stores over a very slow link rarely finish

## Found by

A model acting as an independent tester.

## Symptom

Copies between stores over a very slow link rarely finish.

## Cause

Concurrent copies share the link, time out and start again.

## Fix

Open. No fix has been tried.

## Test

`storage/known_slow_link_copies.py` runs as an expected failure.

## Cost

None.
