# The transactions of an upgrade's ledger were read with the new protocol

## Found by

A model acting as an independent tester.

## Symptom

A reconciliation event in the ledger that upgrades to protocol 24 halted the sync, and the lake was blamed.

## Cause

A header has the version after its upgrades. stellar-core applies the transactions first, so it can emit such an event there. The header's version was also used in these places:

| Place | Effect in the ledger of an upgrade |
|---|---|
| Recovery of backfilled events | A halt, from protocol 22 or below directly to 24 or above |
| RPC's form of asset events | The form before CAP-67, in the same upgrades |
| RPC's `mint` or `burn` for lumens that an operation created or destroyed | No event, in the upgrade to 8 |
| Changes applied without a snapshot, or from stitched meta | The next protocol's rules, in the upgrades to 4 and 23 |

## Fix

Events are recovered in every ledger that upgrades the version, since the result's hash decides. The form of asset events no longer depends on a version.
The other places use `Header.GetApplyVersion`, which takes an upgrade to be by one version. It is too high if the upgrade skips protocol 4, 8 or 23. The prover has always used the exact version.

## Test

`TestEventsAreRecoveredInTheLedgerOfAVersionUpgrade`, `TestLumensCreatedInTheUpgradeToProtocol8HaveAMintEvent` and `queries/reconciliation_event_at_upgrade.py` fail without the fix.
The second and the last row were found by reading, and have no test of their own.

## Cost

None measured. Recovery starts only after a hash mismatch, which halted the sync, so no content digest changes.
