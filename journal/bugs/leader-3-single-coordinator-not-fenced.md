# Open: A single coordinator that is replaced while it is only paused can report a stale watermark through a drained store

## Found by

A model acting as an independent tester.

## Symptom

A single coordinator that is replaced while it is only paused can report a stale watermark through a drained store.

## Cause

The stores confirm replies only if three coordinators are configured.

## Fix

Open. No fix has been tried.

## Test

`leader/single_coordinator_is_not_fenced.py` runs as an expected failure.

## Cost

None.
