# A colon in the path of `--config` made a relative mirror invalid

## Found by

A model acting as an independent tester.

## Symptom

With `--config a:b/c.toml`, `mirror = ["archive"]` gave exit 2.

## Cause

The joined path `a:b/archive` looked like a URL without its slashes.

## Fix

Such a path starts with `./`.

## Test

`TestRelativeMirrorOfADirectoryWithAColonIsAPath`.

## Cost

None.
