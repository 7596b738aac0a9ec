# `TestShallowChunkCrossesIntoProtocol20` failed now and then

## Found by

Runs of the test suite.

## Symptom

"no shallow chunk has reached the upgrade" in 5 of 43 runs, also on an idle machine.

## Cause

The test assumed that the chunk with ledger 3,008 is shallow. The chunk from genesis is not, and its worker keeps its whole state when it takes over a following range, so timing decides (from reading the scheduler). The node synced in every failing run.

## Fix

The test was wrong. It now syncs to ledger 2,047 and restarts, so every chunk that can reach the upgrade starts from a shallow snapshot. It is stricter in one point: the cause of the fallback must be the upgrade.

## Test

The test itself, repeated under load.

## Cost

None.
