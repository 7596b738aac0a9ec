# Open: The upgrade to protocol 24 halts if several repaired entries are restored in its checkpoint

## Found by

A model acting as an independent tester.

## Symptom

The upgrade to protocol 24 halts if several repaired entries are restored in its checkpoint.

## Cause

The meta lacks their `lastModifiedLedgerSeq`, and the search ends at 2^24 candidates. It is unknown whether the public network has such a checkpoint.

## Fix

Open. Not built: the live list has usually merged the entry's last record away, and the node's own history may not be stitched yet. stellar-core lists the public network's repaired entries, which would give the values for that network.

## Test

`answers/restored_repairs_halt_upgrade.py` runs as an expected failure.

## Cost

None.
