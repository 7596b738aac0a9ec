# Open: A leader that cannot reach the network endpoint is not replaced

## Found by

A model acting as an independent tester.

## Symptom

A leader that cannot reach the network endpoint is not replaced.

## Cause

Only the leader polls the tip, and a handover considers only the stores.

## Fix

Open. No fix has been tried.

## Test

`core/leader_cut_off_from_network.py` runs as an expected failure.

## Cost

None.
