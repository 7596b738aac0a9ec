# An independent check of hedges, bucket holders, lakes as sources and replaced tests

A model that had written none of these changes read them: the backoff of hedges, the owners of deep offers, moved lookups and earlier holders
([first loads](first-loads.md), [overloaded mirrors](overloaded-mirrors.md)), and headers and transactions from a lake ([lease sources](lease-sources.md)).

## Promises

| Promise | Attempt to break it | Result |
|---|---|---|
| 1 and 5: only the archive's bytes are stitched | A lake with other headers or transactions | Holds by reading: each record is verified against its header, and that against an anchor |
| 2: the state hash is the network's | A failed fetch of the owners of offers | Holds by reading: the read of an entry repeats the request |
| 5: a halt in time | A read-ahead piece from a silent mirror, which is no longer hedged | Holds by reading: the stall timeout still ends it, and it is hedged once it is awaited |
| A store whose disk blocks does not stop the sync | The disk blocks during the load of a bucket | **Broken, and fixed** |

Such a store loses its rank, but keeps its progress and sends keep-alives, since a blocked write ignores the cancellation of its load. Workers chose it again as the store that had loaded most,
and waited without a race or a timeout. An earlier holder now counts only if its load is complete. `TestFirstLookupDoesNotReturnToAnUnfinishedLoadAfterTheRankingChanges` timed out before that. Its stores are mocks.
A healthy store that loses its rank during a load therefore has that load repeated, as it had before workers looked for earlier holders.

A lake's header file has no source name, so a walk cannot avoid a lake of another chain as it avoids such a mirror. Each of its files then costs a second, anchored read. This was read, not reproduced.

In the simulator, seeds 3001 to 3005 before the fix and 3006 to 3008 after it gave 160 runs of the default kinds, and seeds 3001 to 3008 gave 8 of `objects`. All passed. None had found the wait.

## The checker

It still compares whole pages for equality, and now expects more accounts. Three planted faults were each reported as `gap`:

| Fault | Runs that failed |
|---|---|
| A history page lacks its last transaction | 4 of 4 |
| The same, only if the account has several in the ledger | 2 of 3 |
| The node ignores the accounts that a contract call names | 1 of 3 |

The first attempt found none, because `go test -overlay` does not reach the child processes that the simulator builds. Plant a fault in the files themselves.

## Tests

The two changed bug scripts, `foreign_index_page_not_found.py` and `restored_meta_source_waits_a_minute.py`, keep their faults and assertions, and the Go tests that changed with these commits are as strict as before.
Every test that [the table of deleted scripts](bug-scripts.md) names exists. In a sample of ten, each keeps its script's promise, though mostly at the level of a package.
The test for `early_self_payment.py` relies on seeded random traffic, and does not assert that this contains such a payment.

The guides' test permitted status 503 for a stream, but then decoded the problem document as ledger 0 and failed. That is fixed.
The tests of rotation under load still permit no 503 without a kill, so a stall of the machine for several seconds fails them. On four shared cores, they and the drain's test passed 6 runs each, the guides' 9 and the Parquet export's 3.
