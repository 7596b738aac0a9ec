# Open: a refused store has already upgraded its directory

## Found by

A model acting as an independent tester.

## Symptom

A store that a cluster of format 1 refuses cannot return to the old binary.

## Cause

The directory is upgraded before a leader has accepted the store.

## Fix

Open. No fix has been tried.

## Test

`tools/refused_store_is_upgraded.py`, which needs a build of commit b07d963 and does not run in CI.

## Cost

None.
