# The node was healthy while ledgers had no copy

## Found by

A model acting as an independent tester.

## Symptom

`getHealth` said `healthy` while ledger 1 was 503.

## Cause

Only a node with a network compared its state.

## Fix

The leader reports itself as not current while a reported ledger is unavailable. The watermark stays, since it may not fall.

## Test

`TestDrainOfTheLastCopiesNeedsTheOperatorsConsent`.

## Cost

`getHealth` fails during such a repair.
