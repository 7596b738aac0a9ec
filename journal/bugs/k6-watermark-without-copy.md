# Open: The watermark is still reported while ledgers below it have no copy

## Found by

A model acting as an independent tester.

## Symptom

The watermark is still reported while ledgers below it have no copy. The state is `repairing`, and `getHealth` fails.

## Cause

The first and the fourth promise conflict here.

## Fix

Open. Lowering the watermark would break the fourth promise, and withholding status would hide which ranges are lost. So only the health checks were changed.

## Test

`consensus/watermark_without_copy.py` runs as an expected failure.

## Cost

None.
