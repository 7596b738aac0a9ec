# `settings set network=` with another network's endpoint broke the catalog

## Found by

A model acting as an independent tester.

## Symptom

The command succeeded. If the other network was behind, the coordinator exited 2 at every start, so the setting could not be changed. If it was ahead, its checkpoint stayed the target after the correction,
and the coordinator exited 2 when the true chain reached it.

## Cause

The passphrase of a single endpoint was never compared, and the command probed nothing. An endpoint's checkpoints were saved as anchors for good. Every contradiction ended the process.

## Fix

- The command probes each URL, and the client compares a single endpoint's passphrase before its first use, unless the endpoint refuses `getNetwork`.
- The catalog records the endpoints from which its anchors may derive. A change of the endpoints ends the leadership. The next one discards the anchors above the watermark if one was removed, or if an earlier version wrote the catalog.
- An endpoint that contradicts a stitched ledger is an error in status, and the followers are cancelled. A contradiction above the watermark discards those anchors; if it recurs, no lease runs, and that is repeated each minute.
  The process exits only if all its sources of trust are its own flags.

Discarding the anchors at every start would need no record, but each failover would repeat the header walk.

## Test

`TestWrongNetworkSettingCanBeCorrected`, `TestContradictedAnchorOfAnEndpointIsDiscarded`, `TestUpgradeDiscardsTheAnchorsOfAnUnknownEndpoint`, `TestAddedNetworkMustFollowTheChainOfTheNode`.

## Cost

A change of the endpoints costs a new leadership. Removing one, or upgrading, during a sync repeats the header walk above the watermark. Neither was measured. The catalog has one more key.
