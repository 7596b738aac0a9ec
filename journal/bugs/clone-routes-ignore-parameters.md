# `/v1/clone/` ignored unknown parameters

## Found by

A model, while it fixed related bugs.

## Symptom

A misspelled or repeated parameter was ignored, and `local=false` meant true.

## Cause

The store's handler read only the parameters that it knew.

## Fix

The query port checks these routes like the others.

## Test

`TestEveryRouteRefusesUnknownParameters` no longer excludes them.

## Cost

None. Earlier releases send only known parameters.
