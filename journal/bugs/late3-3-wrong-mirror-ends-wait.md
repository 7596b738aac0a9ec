# A mirror's error text counted as a published checkpoint

## Found by

A model acting as an independent tester.

## Symptom

A mirror answered 200 for missing files. Status then reported no good copy of a checkpoint that had not closed. It was a regression of 391dd18.

## Cause

The probe accepted any body.

## Fix

The body must parse as a state file.

## Test

`TestFollowerReportsItsWaitForACheckpointBelowTheWindow` and `wrong_mirror_ends_checkpoint_wait.py`.

## Cost

None.
