# An independent check of format 3, key rules 3 and Horizon's API

A model that wrote none of the three read their code and ran them as a user would. Every run below was measured on one busy machine, with chains of seeds that nothing was tuned to.

## Found

| Finding | How | Fix |
|---|---|---|
| A descending page of `/horizon` skipped ledgers if its cursor came from a node up to 12 ledgers ahead | Reading. Such a lag counts as current, so the page started at the node's own watermark | 503 for a cursor that close above the watermark of a following node. A cursor far above it still means "from the end" |
| While any old range was being repaired, each latest page, account and `cursor=now` of `/horizon` was a 503, although `/readyz` was 200 | Deleting two segments from all stores. The code meant to allow it, but its test used a reply that no coordinator sends: `repairing` without `NotCurrent` | The rule uses `HasOnlyGap`, as `/readyz` does. A store that has lost its leader clears that flag |
| Around a gap, a balance got 503 while a newer segment awaited its mark as stitched | `TestGapRefusesOnlyTheQueriesThatNeedIt` failed rarely on a loaded machine, and 8 times in 10 with marks delayed by 50 ms | That search waits for the mark, as the others do. The test keeps the delay, and passed 30 times |
| A clone source could pad a plain block with up to 1 GiB of zeros. The segment passed every check, and each read decompressed the padding | Reading: no hash covers the bytes between records. Format 2 had the same fault | The check requires that the records fill the block. The writers of all four releases do that |
| The check held up to 32 ledgers of forged meta, of up to 1 GiB each, before a digest could refute it | Reading. With 3 MiB of zeros a ledger it allocated 135 MB | It copies the net changes after 16 MiB, and reuses its buffers |

## Tried without a finding

| Subject | Method | Result |
|---|---|---|
| Round trip | Every recorded file with meta, and the three chains that stellar-core closed | Equal |
| | 20,000 blocks of random valid XDR with boundary numbers and repeated entries, and 14 with ledgers of up to 21 MB. 60 are now a test | Equal |
| Forged structured blocks | Each way for an excerpt to differ from its ledger, by reading: the memo of values, the close time of a base, rows, flags, the depth, unloaded pages. 459,000 runs of `FuzzDecoder` | None. Without `-fuzzminimizetime 0` the fuzzer ran 6 inputs in 50 s |
| Upgrade | Nodes of three stores from b07d963 (classic), 3652da2 and ad0d03ff (protocols 1 to 30). 10 to 14 kills of all processes during conversion, under 4 clients | 12,000 replies equalled those of a new node, and the rest were 503 or a refused connection. Afterwards about 1,000 queries and every file of `/archive/` were equal |
| Index rebuild and shards | A node of ad0d03ff with 10 stores and 2 million transactions, killed three times | 5,993 equal replies, 45 refusals, no wrong one |
| Mixed replicas | A third of one old store's segments damaged or deleted, then the upgrade with a higher target | Repaired; equal replies; `verify` passes |
| Backups of 3652da2 and ad0d03ff | Extended, verified and restored, with 39 old and 8 new segments | Equal replies and archive |
| A clone of a running ad0d03ff node | | Equal replies and archive |
| Rollback | Each release on the new directory; the later two also on the new backup and node | Each exits 1 and names the version. An old `backup` of a new node first retries for a minute |
| Horizon's rules | Its own processors and resource adapters, without its database, on the recorded ledgers | 53,202 transactions, 112,474 operations and 327,725 participants, without a difference. The two meta fields were not compared. Horizon's code refused 661 ledgers with old meta, and 136 operations |
| Pages through the index and excerpts | Each participant of those ledgers, or a quarter in a large ledger | Equal to the whole ledger's |
| A missing range | Pages and streams across it | 503; no short page, 404 or skipped event |
| Streams | Resumed alternately on two nodes, with up to 26,861 events; 900 that were never read | Equal. Queries were still answered |
| Slow readers; 41 odd cursors and parameters | | The same bytes; no 5xx |

A full disk during conversion was not run with real processes. `TestConversionSurvivesAFullDiskFromEveryOperationOn` covers it in memory.

## Left as it is

- A following node up to 12 ledgers behind says 404 for a transaction in those ledgers, as a lagging Horizon does. A stricter rule would refuse such lookups for a moment at every ledger.
- A stream on a halted node stays silent and is accepted again. `/horizon/health` and `/readyz` report the halt.
- A page just below a missing range may be a 503, since its search asks for `limit` ledgers at once.
- One forged ledger can still cost its check a few GiB, the limit of a plain block, and so can a span of large forged entries. Real ledgers may have 512 MiB.
