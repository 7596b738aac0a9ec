# Draining an unheard majority lowered the watermark without consent

## Found by

A model acting as an independent tester.

## Symptom

After the loss of the catalog, with only an outdated store of three connected, the two others could be drained, and the watermark fell.

## Cause

The check for last copies believed the minority's watermark.

## Fix

While a majority of the members is unheard or empty, such a drain needs `--discard-last-copies`.

## Test

`TestDrainOfAnUnheardMajorityNeedsTheOperatorsConsent` fails without the fix. `drain_drops_unknown_last_copies.py` passes.

## Cost

The flag is also needed when the catalog is in fact current, which a cold leader cannot know.
