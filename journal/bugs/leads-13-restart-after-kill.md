# Open: `sync` exits 1 if it is started at once after SIGKILL

## Found by

A model acting as an independent tester.

## Symptom

`sync` exits 1 if it is started at once after SIGKILL.

## Cause

The stores hold the query port briefly after `sync` has ended.

## Fix

Open. No fix has been tried.

## Test

`leads/restart_after_kill.py` runs as an expected failure.

## Cost

None.
