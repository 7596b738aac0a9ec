# Open: A key in the path of a mirror, meta or clone URL is hidden only if it looks like one

## Found by

A model acting as an independent tester.

## Symptom

A key in the path of a mirror, meta or clone URL is hidden only if it looks like one.

## Cause

Those paths are shown unless an element has the shape of a key.

## Fix

Open. No fix has been tried.

## Test

`operator/known_key_in_mirror_path.py` runs as an expected failure.

## Cost

None.
