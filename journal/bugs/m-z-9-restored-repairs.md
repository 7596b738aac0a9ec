# The upgrade to protocol 24 halted if several repaired entries were restored in its checkpoint

## Found by

A model acting as an independent tester.

## Symptom

On a crafted chain with three such entries, the sync halted before the upgrade and blamed an honest lake. It is unknown whether the public network has such a checkpoint.

## Cause

The meta lacks their `lastModifiedLedgerSeq`, and the search ended at 2^24 combinations. It also tried at most one entry whose repair changed only that field; 69 of the public repairs are of that kind.

## Fix

stellar-core repairs only the public network, from a fixed list of 478 entries (`src/ledger/P23HotArchiveBugData.cpp` at 3c9814a3f). `public_repairs.txt` has a digest and the ledger of each
repaired value, computed from that list. On other networks, a failed search is followed by a backward scan of the meta for each value's last write. The ledger's hash proves either result.

The live list cannot supply the values, since it has usually merged the last record away. Nor can the node's own history, which may not be stitched yet.

## Test

`TestUpgradeTo24RepairsManyRestoredEntries`, `TestTableGivesTheLedgerOfARepairedValue` and `meta/restored_repairs_halt_upgrade.py`. No test has the public upgrade itself.

## Cost

A table of 10 KB. Outside the public network, false meta of that one ledger can start a scan back to the archived value before the next source is tried; not measured.
