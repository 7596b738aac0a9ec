# Open: Two running coordinators have no leader if the third failed while one was rejoining

## Found by

A model acting as an independent tester.

## Symptom

Two running coordinators have no leader if the third failed while one was rejoining.

## Cause

A restarted coordinator discards its intact directory, and cannot vote until it has copied the catalog.

## Fix

Open. No fix has been tried.

## Test

`record/k22_failure_during_rejoin.py` runs as an expected failure.

## Cost

None.
