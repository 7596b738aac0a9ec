# Open: `sync` keeps a drained store on its query port, so `/readyz` fails at random

## Found by

A model acting as an independent tester.

## Symptom

`sync` keeps a drained store on its query port, so `/readyz` fails at random.

## Cause

It starts stores by index, whatever the membership.

## Fix

Open. No fix has been tried.

## Test

`tools/sync_keeps_drained_store.py` runs as an expected failure.

## Cost

None.
