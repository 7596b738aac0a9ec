# A repaired manifest was never read again

## Found by

A model acting as an independent tester.

## Symptom

After a wrong `ledgersPerBatch` in `.config.json` was repaired, the halt stayed until the workers restarted.

## Cause

A lake's layout was set once for the life of a worker.

## Fix

The manifest is read again, past caches and at most every 2 s, until an object is found with it, and after each fetch without a good copy. A layout that has worked is replaced only by a manifest that was read.

## Test

`TestRepairedManifestIsReadAgain`.

## Cost

Requests for the manifest of a lake that has served nothing yet.
