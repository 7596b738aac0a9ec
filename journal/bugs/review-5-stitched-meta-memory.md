# Stitched meta was buffered outside every budget

## Found by

A model, by reading.

## Symptom

Each repair or follower that asked a store for stitched meta made it hold the meta of a whole checkpoint, without a limit on their number. Shown in a Go test only.

## Cause

The handler built its reply in memory to state its length.

## Fix

It streams the reply, within a budget of its own. It cannot use that of peers, since it reads from them.

## Test

`TestStitchedMetaIsReadWithinTheMemoryBudget`.

## Cost

Not measured.
