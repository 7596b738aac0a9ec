# Removed mirrors filled the settings

## Found by

A model that read the code.

## Symptom

After 37 mirrors with names of 850 bytes were added and removed, `mirror add` exited 1 with "the settings would take 32860 bytes". Only a restart of `sync` cleared the list.

## Cause

Each removal is recorded, so that a configuration does not add the source again, and no record was ever dropped. The removed network endpoints had the same mistake.

## Fix

Each command first drops the oldest removals of sources that are not configured, beyond 4 KiB in each list. Removals of configured sources always stay.

Dropping all the others was rejected: a repeated `mirror remove` would fail, and a mirror that was added both by command and to a configuration file would return at the next restart.

## Test

`TestRemovedMirrorsNeverFillTheSettings` and `commands/removed_mirrors_fill_settings.py` fail without the fix. `TestRemovalsOfConfiguredSourcesAreNeverPruned` covers meta sources and endpoints.

## Cost

After 4 KiB of later removals, a configuration can add a removed source again if the node has not stored it as configured: a mirror that only a command had added, or an endpoint that the leader's configuration lacked.
