# A drain during a restart dropped the last copies

## Found by

A model acting as an independent tester.

## Symptom

The command printed that the store was draining, copied nothing, and its ledgers were 503.

## Cause

A disconnected store was removed without regard to its segments.

## Fix

The drain is refused unless the connected members cover its ledgers, or `--discard-last-copies` is given. A store's hello lists its ledgers, since a cold start has no inventories. The command prints what happened.

## Test

`TestDrainOfTheLastCopiesNeedsTheOperatorsConsent`.

## Cost

A larger hello; not measured.
