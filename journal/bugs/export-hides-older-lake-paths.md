# An export hid the objects of a lake with an older writer's paths

## Found by

A model acting as an independent tester.

## Symptom

After an export to a lake with a manifest and `.xdr.zstd` or flat paths, a sync from it failed above the exported ledgers.

## Cause

The export wrote standard paths beside them, and a reader keeps the first style that it finds. Paths were checked only without a manifest.

## Fix

The highest object's path is always checked, and a nonstandard one is refused.

## Test

`TestLakeExportRefusesTheOlderPathsOfALakeWithAManifest` and `exports/export_hides_lake_with_older_paths.py`.

## Cost

One more listing. Such a lake cannot be extended.
