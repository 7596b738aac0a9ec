# The stores of different tests shared one bucket cache

## Found by

A model that repeated the tests of `internal/store` side by side.

## Symptom

In 2 of 101 runs, `TestLoadFromAWrongObjectStartsItsRepair` waited in vain for the report of a wrong object.

## Cause

A store on `memfs` has the directory `/store`, but the bucket cache maps its files, and so always uses the real disk. All such stores shared the real
`/store/bucket-cache`, which each deletes at its first load or eviction. The test's load then failed with HTTP 507 before it had read the object.

## Fix

Each store of that fixture has a temporary directory of its own. The assertions are unchanged.

## Test

Eight processes repeated the test's loads by stores up to 150 times each, at once. All eight failed before the change, and none after it.

## Cost

None.
