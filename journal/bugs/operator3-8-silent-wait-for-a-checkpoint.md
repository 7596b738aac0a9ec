# A follower waited for a checkpoint without an error

## Found by

A model acting as an independent tester.

## Symptom

With the tip at 17 and the endpoint's oldest ledger at 2, the watermark stayed 0 and status had no error, although a mirror had checkpoint 63.

## Cause

A ledger below the endpoint's window must come from a mirror. The follower waited until the endpoint had closed that ledger's checkpoint, and neither reported that nor asked a mirror.
That held for any window which starts within the open checkpoint. stellar-core publishes a checkpoint only after its last ledger, so a mirror is ahead only of a lagging endpoint.

## Fix

The follower also probes the mirrors while it waits, and continues once one has the checkpoint. After 2 s, status names the ledger and the checkpoint, with the party `trust_source`.

## Test

`TestFollowerUsesAMirrorThatIsAheadOfTheNetwork`, `TestFollowerReportsItsWaitForACheckpointBelowTheWindow` and `following/tip_below_first_checkpoint_stalls.py` fail without the fix.

## Cost

One probe for a state file each second, during such a wait.
