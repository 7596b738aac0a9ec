# A scenario expects a halt although the network has the ledgers

## Found by

The simulated runs `mixed-2144` and `mixed-2154` on 5b493681.

## Symptom

Both synced although one file was bad on every mirror, and a halt was expected. The check of all data against the reference found no difference.

## Cause

The scenarios were wrong. A run has a network if its chain grows, if the network is the source of trust, or if the chain ends within a checkpoint.
The draw kept the bad file below the network's 256 retained ledgers only in the first two cases. The chains had 741 and 1,118 ledgers, and the bad checkpoints were 512..575 and 896..959.

The first guess, that the mirror's bit flip had left the file valid, was wrong.

## Fix

The draw and the runner both use `Scenario.HasNetwork`. The bad file of such a scenario moves below the retained ledgers, and a halt is still expected.
The scenarios of `sim campaign` do not change, since their chains are longer.

## Test

`TestNetworkDoesNotRetainTheCheckpointThatMustHalt`. Both runs now halt at their file, one checkpoint lower.
`network-replaces-archive-files` keeps the former case, and expects a sync.

## Cost

None.
