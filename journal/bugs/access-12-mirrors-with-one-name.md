# One of two mirrors with the same name was dropped silently

## Found by

A model acting as an independent tester.

## Symptom

Of two mirrors that differed only in their query, the second got no request, and `/metrics` answered 500.

## Cause

The configuration compared whole URLs, but the pool and the metrics use a name without credentials.

## Fix

The configuration refuses two such URLs, and merges those that differ in a trailing slash. Status lists each name once. Unique names were rejected, because `mirror add` and `mirror remove` find a mirror whatever its credentials.

## Test

`TestSourcesOfOneNameAreMergedOrRefused`, `TestStatusListsSourcesOfOneNameOnce`.

## Cost

Two archives behind one gateway need different hosts or paths.
