# An independent check of past state, tokens, the warehouse and two changes of the prover

**Problem.** [Past state](past-state.md) and the Parquet export had been tested only by their authors, on their chains, and never while stores fail. The prover had gained a rule for
[`RESTORED` marks and a faster check of effects](meta-effects.md). This check was made without having written any of them. All figures are measured, on a shared machine.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| A supply equals mints less burns and clawbacks; holders, contracts' balances, token sums and closing balances follow from the movements | 1,204 requests with random page sizes at 8 ledgers of a new generated chain (protocols 1 to 30, half contract calls, evictions and restorations), against sums over the Parquet tables. Both use the package `movement`, but the replies of assets come from the state | Equal |
| The same on stellar-core's ledgers | Three recorded chains of protocols 0 to 19, with revocations, clawbacks and malformed operations: 245 supplies and 313 lists of holders at 13 ledgers each | Equal |
| Any store continues a cursor, and a fault costs only time | 12 stores with index shards, 3 coordinators and 16 clients. Each page goes to a random store. One to four processes at a time are killed, paused, or restarted without their index. Two runs, before and after the fixes below: 187 faults in 270 s | 27,404 complete replies equal a healthy node's, and none differs. 682 pages were 503 and 4,507 got no reply, and were repeated |
| A node of ad0d03ff answers while it converts | 2M transactions, on one store with 196 segments and with 781. Only the second rebuilds its index in the background | 5,000 and 29,001 replies equal those of the converted node. The new lists were 503 for 20 s |
| The Parquet tables do not depend on kills or ranges | 14 exports of random ranges, 7 of them killed; and an export during each run with faults | Every table equals that of one export, with unique IDs. After each kill, the ledgers in `ledgers` had all their transactions |
| Account files as users save them | 76 variants for `statement --accounts`, 65 for `balances --tokens` | The same rows, or a message with the line or the cause |
| Outside text stays text | The CSV of 3,891 entries and signers of stellar-core's chains; the page's code was read | No field starts a formula, and the page writes only text nodes |
| Time and memory | 100 concurrent supplies and pages of 10,000 holders, on 3 cores with `query_memory_mb` 128 | Each ends within 10.1 s, 87 of them with 503. The store grew from 528 to 740 MB |
| Programs for ad0d03ff | Its `holders`, `statement` and `balances` against the new node | The same bytes as the new commands, with `--kinds trust_lines` for `holders` |

## Faults found

| Fault | Fix |
|---|---|
| A meta source could change a contract's balance between two calls of one ledger. The prover skips those balances because "they are not served", which had ceased to be true. The statement then had two `adjustment` rows that cancel, and false running balances | The statement derives them from the ledger's last value and the hashed events. The prover refuses an upgrade that changes such an entry. A check in the prover was rejected: without an event it cannot tell an asset's contract from a token |
| A truncated cursor, or that of another asset or holder, gave a wrong supply or token balance with status 200 | A cursor with a sum ends with a checksum of itself and its subject |
| A token's `mint` or `clawback` whose holder is a muxed contract, a pool or a claimable balance counted for the administrator | It does not count |
| An account's history lacked a token event with its muxed address as a topic, although its balance counted that | The index adds the account's topic key |
| `holders` refused an asset with surrounding spaces, which `supply` took | Both commands trim it. The API trimmed it too for a while, but its documented answer is a 400 that names the cause, and a test requires that |

A wrong guess: a contract seemed able to hide another's balance, by removing an entry with a colliding member that it had created with another type of value.
The removal of contract data never reaches a list, since such a change has no previous value. A test now holds that.

## The prover

**`RESTORED` marks.** stellar-core's `processOpLedgerEntryChanges` is the same in 23.0.0, 24.0.0, 25.0.0 and its present source, apart from comments. Each path was followed: a restoration by the operation or by a call,
from the live list or the hot archive, with the entry then unchanged, updated or removed; the backfill before protocol 23; and an expired temporary entry that is replaced or removed. Each marks an entry with its TTL,
and writes an expired TTL without a mark only beside its temporary entry. No genuine form was found that the rules refuse.

**Effects.** Envelopes and results are hashed, so a source controls only the meta. A summary lacks the bodies of a failed transaction, whose meta can have no operation; and of offers and calls, which no check reads.

Random forgeries were tried on a generated chain and on stellar-core's unit tests of protocols 21 to 30, with 608 marks together.

| Forgery | Tried | Accepted |
|---|---|---|
| Marks added, removed or replaced, in five ways | 7,979 | 0 |
| Changes moved to another list, or dropped | 31,002 | 2,399, as the manual allows for values within a ledger |

Every accepted one had the same marks and movements as the true meta, was decoded whole by the code that serves it, and passed the check without summaries for its classic transactions.

## A busy holder of a token

A balance costs 0.35 ms of CPU time and 0.16 ms of wall time, on 3 cores, for each ledger with an event. A million such ledgers, two months without a pause, take about 3 minutes (projected), at every request.

| Option | Outcome |
|---|---|
| Cache the newest sum of each holder | No. It does not serve an earlier date, and a later page would store a sum from the client's cursor |
| Cache the sum of each range that a batch has read, by its first ledger | Built. A value depends on no cursor, and a request for any date follows the ranges up to it |
| Sum each segment's events when it is written | Not built. It alone would make the first request fast, by up to the segment's length, but index entries have no values |

For a holder with 711 events, old and new alternately, three times each: a repeated balance took 280 to 380 ms of CPU time and now takes 20 to 40. A repeated statement of the last ledgers took 250 to 380 ms and now takes 70 to 90.
The first request at each store is as slow as before.
