# With `--engine none`, `/readyz` failed at each checkpoint

## Found by

A model acting as an independent tester.

## Symptom

Every store was unready from the close of a checkpoint until the mirrors had published it. In between, the node was ready up to 63 ledgers behind the tip, against the documented 12.

## Cause

The limit of 12 ledgers applied to an engine whose target rises by 64 at once.

## Fix

With that engine only the state limits the lag, to 256 ledgers. The literal limit would make the node unready four fifths of the time.

## Test

None remains: [the fix was undone](ready-behind-tip-without-engine.md), since it left a wrong answer.

## Cost

The manual has a weaker limit for that engine, and `/v1/watermark` still has no warning between two checkpoints.
