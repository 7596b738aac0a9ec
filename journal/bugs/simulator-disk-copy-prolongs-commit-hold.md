# A copy of disks keeps a fault of the commit stage from firing

## Found by

The simulated run `contracts-2242` on 5b493681.

## Symptom

The partition at the stage `commit` did not fire, and the run stalled 25 ledgers behind a live tip.

## Cause

The harness holds that stage by delaying each read from a store to a coordinator by 1 s. That also delays status, so it applies the latest status again at each tick.
The status that started the hold also made it copy the disks for a later `restore_old_disk`, after which it rejected that status as outdated. The next one came 26 s later, when the chunks were done.
The hold ends when the fault fires or the node is synced, so it lasted for the rest of the run.

## Fix

A copy of disks no longer outdates a status that is applied again. The scenario and the checks are unchanged.

A hold still has no end of its own. If another fault outdates the status and the stage is missed, a run with a live chain can stall in the same way.

## Test

`TestCopyOfDisksOutdatesOnlyANewStatus`. With only this fix applied to 5b493681, the partition fires at 5.3 s and the run passes.

## Cost

None.
