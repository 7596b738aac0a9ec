# A forged final TTL was stitched as proven

## Found by

A model acting as an independent tester.

## Symptom

A lake added an update that lowers a TTL which the previous ledger wrote. The node stitched it as `proven_meta`, and reported live contract code as archived.

## Cause

The prover and the queries netted a TTL's changes separately. The prover kept the larger value from before the ledger and wrote it again, which in an odd ledger leaves the hash of level 0 unchanged. The queries took the largest value among the ledger's changes.

## Fix

The prover runs the queries' `GetFinalEntries` on the canonical meta, and requires that each value equals the state that the hash has proven. This covers every kind of entry and protocol, including a larger intermediate TTL at protocols 20 to 22. The two config settings that change without meta are exempt; queries refuse them. A rule against lower TTLs was not added, since it would cover one case only.

## Test

`TestForgedFinalTTLIsRefused` fails without the fix. Every recorded chain is still proven. `forged_ttl_is_served.py` and its control pass.

## Cost

`BenchmarkProveChain`, three alternated runs on a loaded 32-core machine: 30, 41 and 42 core-µs a transaction, against 31, 28 and 34 before.
