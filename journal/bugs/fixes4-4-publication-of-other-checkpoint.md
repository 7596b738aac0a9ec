# The state file of any checkpoint counted as a publication

## Found by

A model acting as an independent tester, by reading.

## Symptom

`probePublication` succeeded for checkpoint 127 with the state file of 63, which ends the wait of a follower for that checkpoint. Shown only in a unit test.

## Cause

The file was parsed, but its `currentLedger` was not compared.

## Fix

The probe compares it with the requested checkpoint.

## Test

`TestStateFileOfAnotherCheckpointProvesNoPublication`.

## Cost

A follower below the endpoint's retention waits 20 s if its only mirror has such a file, against 0.2 s before. A missing state file costs 17 s. A tester measured each.
