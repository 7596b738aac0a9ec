# An export hid the objects of a lake without a manifest

## Found by

A model acting as an independent tester.

## Symptom

The export exited 0, and a sync from the lake then failed above the exported ledgers.

## Cause

An absent manifest counted as a new lake, which got the default layout.

## Fix

The layout is taken from the key of the highest object. Contradicting flags, and paths that the export would not write, are refused.

## Test

`TestLakeExportKeepsTheLayoutOfALakeWithoutAManifest`.

## Cost

One more listing if the manifest is absent.
