# A forked mirror halted the upgrade to protocol 24

## Found by

A model acting as an independent tester.

## Symptom

With one of two mirrors on a fork, `sync` exited 3 at the upgrade and called the honest lake invalid.

## Cause

The repairs of the hot archive come from the snapshot at the end of the upgrade's checkpoint, whose headers were fetched without an anchor from whichever mirror was first.

## Fix

A chunk uses its anchor of that checkpoint. A follower has none, so the engine tries each mirror's headers that contain the anchored ledger, until the ledger's hash proves the repairs.

## Test

The chains of `archival_test.go` offer another chain and a fork before the true headers, and their tests of the repair fail if only the first copy is tried. `forked_mirror_halts_upgrade.py` and its control pass.

## Cost

None measured.
