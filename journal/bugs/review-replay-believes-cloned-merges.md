# Replay believed the pending merges of a cloned state file

## Found by

A model that reviewed the design, by reading. A test then reproduced it.

## Symptom

A node of an earlier release had cloned a state file with a false pending merge. Replay from that snapshot halted with a false `diverged`.

## Cause

The worker cleared the pending merges of a mirror's state file, but not those of the stores' copy.

## Fix

It clears them if the segment has `pending_merges_proven_by`, stitched or not, and resolves them as for a mirror's file. The resolver then asks the stores first, so that a
restored node needs no mirror for a true state file. The bucket that a false one omits still needs a mirror.

The first test passed without the fix: the store had replaced the forged segment, whose size differed from that in its name. It now requires that the forged file is served.

## Test

`TestReplayAfterAnUnprovenStateFile`.

## Cost

A chunk that starts at such a snapshot computes its deep merges again. Not measured.
