# The page saved an empty statement for a reversed range

## Found by

A model acting as an independent tester.

## Symptom

From 2015-10-02 to 2015-10-01 gave a statement without movements, where the command fails.

## Cause

The page converted To into a ledger first, and the node then saw a valid range in which no ledger closed.

## Fix

The page sends the time itself, unless it lies beyond the watermark.

## Test

`TestPageListsEveryMovementAndRefusesAReversedRange`, which also compares three pages, with contract transfers, against the API.

## Cost

The node resolves the time twice; not measured.
