# The follower of a restored node waited for a state file that a backup does not have

## Found by

A model acting as an independent tester, as a lead.

## Symptom

Without a mirror, a follower waited 20 s at its start if the endpoint no longer retained the start of the segment. The tester's one stall of over 110 s was not reproduced.

## Cause

`waitForPublication` probed the mirrors for the checkpoint's state file for all of `publicationGrace`.

## Fix

It returns at once if a clone source of the lease has the whole checkpoint. A lease without clone sources, such as the first of a new leader within a segment of the tip, waited until [a later fix](restore-new-leader-waits-for-state-file.md).

## Test

`TestFollowerDoesNotWaitForACheckpointThatACloneSourceHas` and `clones/restored_follower_waits_for_state_file.py`. The Go test fails without the fix.

## Cost

None measured.
