# Open: A store that starts on another node's directory while no leader runs serves that node's ledgers

## Found by

A model acting as an independent tester.

## Symptom

A store that starts on another node's directory while no leader runs serves that node's ledgers.

## Cause

The refusal is kept only in memory.

## Fix

Open. No fix has been tried.

## Test

`storage/foreign_directory_served_without_leader.py` runs as an expected failure.

## Cost

None.
