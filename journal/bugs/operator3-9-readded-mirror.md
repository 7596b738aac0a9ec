# A mirror that was removed and added by its name lost its credentials

## Found by

A model acting as an independent tester.

## Symptom

After `mirror remove NAME` and `mirror add NAME --no-check`, requests had no credentials, although the configuration did.

## Cause

The name was looked up only among the mirrors in use.

## Fix

It is also looked up among the configured ones. Credentials that only `mirror add` had given still leave with the removal.

## Test

`TestAddingANameWithoutAProbeKeepsTheCredentials` and `readded_mirror_loses_credentials.py`.

## Cost

None.
