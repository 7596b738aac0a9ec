# False meta at the upgrade to protocol 24 halted the sync beside a good lake

## Found by

A model acting as an independent tester, with `sources/false_upgrade_meta_halts_beside_good_lake.py`.

## Symptom

One lake had a false balance in the ledger of the upgrade, and the mirror lacked that checkpoint's state file, which the true meta does not need.
The node halted and named the state file, until a retry chose the other lake by chance.

## Cause

A copy of that ledger that does not give the state is either false, or needs the repairs of the hot archive. If the search for repairs failed,
its error replaced the mismatch, and no other source was asked. After an earlier rejection the same error was instead taken for a refutation:
it could become a divergence, or make the node trust a lake.

## Fix

The failed search has its own type, `repairSearchError`, which neither proves nor refutes. The engine then tries every source's copy without
repairs. If none is proven, the caller gets the search's error with its party.

No source is blamed on that path. On the public network the true copy needs the repairs, so blame would hit every honest lake.

## Test

`TestUpgradeTo24WithoutItsCheckpointTriesEverySource`, and the script.

## Cost

One more request to each source, for one ledger, if the search fails.
