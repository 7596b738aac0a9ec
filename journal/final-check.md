# The final check of the promises

An independent tester, a model that wrote none of the code, listed the promises of the brief and the manual. It then recorded clients' requests and replies while real processes, disks and zones failed, and checked the record against each promise.
No wrong answer and no loss of data was found. Three [small faults](#findings) were found and fixed.

## What the project's checker leaves out

`sim run` checks ledgers, transactions, account history, balances, archive files, RPC, the watermark, and two streams of payments. It also runs clones and restores. It has none of these:

- Statements, holders, supply, offers, tokens, `getEvents`, `min_ledger` and access tokens.
- Horizon's pages and resources, the other streams, and a stream that moves from a node to its clone.
- With real processes: ten or more stores, `store add`, and partitions that drop packets.

So a separate client and checker were written in Python. They share no code with the product, and are not in the repository. None of their checks was moved into `sim run`: most need a second node as the reference.

## Method

Each run draws a fresh seed. Each of its three drills generates a chain of 12,000 ledgers with protocols 0 to 30 and contracts, which then grows by a ledger every 400 ms. Six slow and faulty mirrors serve the archive and the data lake.

Every store, coordinator and worker has its own network namespace and its own tmpfs. A partition detaches a link of the cluster's network, while clients still reach every store.

| Drill | Cluster | Faults |
|---|---|---|
| Zones | 12 stores, 3 coordinators and 3 workers in 3 zones | A zone is lost twice during the sync, and five times while following, for 9 to 45 s. It is killed, paused or cut off, or returns with empty or old disks. Then come disk faults of single processes, and a cold start with one zone on old disks |
| Disks | 4 stores, 3 coordinators and 3 workers | For 100 s, overlapping kills, pauses, partitions, and full, flipped, empty and old disks. Two stores are added and two drained, while the leader and a store fail. Everything is killed. Three of the four stores then lose their disks while a clone without mirrors reads them |
| Clones | A source of 3 stores, a clone and two restores | A backup is killed, and then finished with one store flipped and one killed. Source and clone both fail during the clone. Four segments of the backup are flipped, truncated, deleted and replaced. It is restored under faults, with mirrors and without |

Beside them, `sim campaign` runs 32 scenarios of eight kinds.

Twenty-eight clients in each drill draw keys from a Pareto distribution, and send in bursts for 2 s of every 11. About half of the ledgers that they ask for are at or near the watermark. Each page of a list goes to a random store.
Sixteen streams disconnect at random, and resume by `cursor` or `Last-Event-ID` at a random store of any node, the clones included.

There are three references: the archive's files, a node of the same binary without faults, and a node of release ad0d03ff without faults.
The *floor* of a request is the highest watermark that any reply of its node had shown before the request was sent.

## Promises and counts

The counts are measured, in one run of commit adfdceb3 on 6 cores, which took 490 s. It had 84 faults in the drills, 7 of them of a zone and 27 during a sync, and 103 in the campaign. No row had a violation.

| Promise | Check | Checked |
|---|---|---|
| 1. Queries return the archive's bytes | Archive files, headers, envelopes and results are compared with the archive. Header hashes, their chain and bucket hashes are recomputed | 78,541 files and records |
| 1. Every ledger is stored once | Ledgers, transactions and meta equal the reference | 9,514 replies |
| No confirmed data is lost | After the faults, every checkpoint file and all meta are read back. `verify` passes on all 8 nodes | 3,008 replies |
| 2. The state hash is the network's | The hashes in status are those of the archive's header | 1,946 replies |
| 2. Only what is not stitched is refused | A "not found" or "not synced" is the reference's too, or concerns a ledger above the floor | 6,760 replies |
| 3. The result is that of a run without faults | Content digests equal the reference's, and at the end also the release's | 1,940 digests |
| 4. The watermark never moves backward | No stated watermark is below the floor | 52,265 replies |
| 5. Corrupt data halts the sync, and is named | The restore without mirrors halts before the first damaged segment, names it, and resumes once `backup` has repaired it | 1 halt |
| `min_ledger` | No answer states a lower watermark | 2,035 replies |
| Account history | The pages of a list, concatenated, equal the reference's, and end only where it ends | 8,654 pages |
| Statements | The same, and each balance is the previous one plus the amount | 5,491 pages |
| Past state | The same for accounts, balances, offers, data, claimable balances and tokens | 5,471 pages |
| Holders and supply | The same | 4,400 pages |
| Stellar RPC | Seven methods equal the reference at the reply's `latestLedger` | 17,214 replies |
| Horizon: a short page is the end of history | Records equal the reference's. None up to the floor is omitted, and no page is short during the sync | 6,708 pages |
| Horizon's resources | They equal the reference's, and an account is not older than the floor | 2,541 replies |
| A stream sends each record once, in order | The events of all its connections equal the reference's pages, up to the last watermark | 112,465 events, 1,335 connections |
| Clones and restores answer as their source | The rows above, for those nodes | 20,818 replies |
| Answers are the release's | Ledgers, accounts, history and statements, in the fields that both have | 11,506 queries |
| 5 s after the loss of a zone, queries are answered | Every `/v1` request to a store of another zone | 3,895 requests |
| 10 s after it, the watermark advances | While following | 5 losses |
| No operator is needed | `status --wait`, `store add`, `store drain --wait` and `backup` exit 0, and no process exits by itself | 41 commands and waits |
| A request needs a valid token | 401 without one, and no log has the token | 842 replies and logs |

Another 15,947 requests got a 503 or no reply, which the promises permit. They include those to stopped stores, and those to Horizon during a sync.

Each drill then corrupts 47 of its own records, and checks them again. It changes one character of a reply, drops a row, lowers a watermark, turns an answer into a refusal, and drops, repeats or changes an event. All 141 were detected.

## Findings

| Finding | Fix |
|---|---|
| One of the campaign's runs failed, because `verify` got 503 from a store that had never served | [The harness was wrong](bugs/campaign-3-verify-needs-uninitialized-store.md#recurrence) |
| In that run, a node without a clone source printed `cloning from  at 0 B/s` for 10 s, while it awaited that store's inventory | Status has `clone` only if there is a source |
| `sim campaign --kinds contracts --seeds 589169163` failed with `fault_not_fired`, for `content_encoding` in 775 requests. That count included the lake's objects, which the fault cannot affect | The harness counts only the requests for gzip files, for the four faults that need one |

Three earlier passes, on commits 75c13432, d7fd3d83 and 906aaa06, also raised alarms that were the new checker's own errors:

- It expected no 404 for the statement of an account, or the holders of an issuer, that is created above the watermark. It now requires that the reference has no transaction of that address up to the stated watermark.
- It expected the later pages of a history without `to` to keep the first page's watermark. Only lists of state promise that.
- It did not expect Horizon's 410 for a descending cursor at ledger 2.
- The release differs in two ways that the changelog lists: `is_authorized` of pool shares, and the statement of an account that was created after the range. Those are excluded from that comparison.
- It missed one corrupted record, the state hash of a status at watermark 0, which it now checks.

A later run, on commit bf92d7a1, found no wrong answer either. Its disk drill ended early, because the tester copied a directory before the process had stopped. It now waits for the stop.
With that seed the drill then finished. Its one alarm was a correct page that held only ledger 2, after which the checker had not expected the reference's 410.

## Not checked

- A wrong answer that a node without faults gives too. Holders, supply, tokens, events and Horizon's fields have only the same binary as their reference.
- Real ledgers, several machines, and chains with buckets large enough to be stored as objects.
- Power loss and slow disks, which only the simulator injects. The drills' disks are in memory.
- Backups in a real S3 or Google Cloud Storage. The campaign uses a simulated S3.
- `queryEvents`, `/fee_stats`, streams of one account's state, streams from `cursor=now`, proofs, exports and the audit report.
- Scopes, rate limits, TLS at the query port, and the rotation of tokens and secrets.
- `--engine none` and `member remove`, unless the campaign drew them.
- The targets of 2, 3 and 10 s for a new lease or leader. The campaign reports those times, but does not bound them.

## The last changes

A second reader tried the four last changes of the product, and found no defect.

| Change | How it was tried | What remains |
|---|---|---|
| The tie-break between pre-votes | 296 emulated elections at a latency of 2 s, with a killed or cut-off rival. All elected a leader within 64 s, against 148 s without it | |
| Concurrent flushes of the index | 53 random runs with the race detector, I/O errors and power loss | The reserve for a flush counts 256 memory runs, although four flushes can take 1,024 |
| A failed round of lookups is repeated | By reading | An outage costs one more round before its error |
| A pending read asks again each second | By reading | A slow peer also causes the repeats, so an overloaded node may search up to five times as much |

The check of a clone whose source has lost its last digest is slightly weaker than the one it replaced: in that case alone, a node that never requests digests would pass.

The simulator ran seeds 2001 to about 2400 on 5b493681, which is about 8,000 runs. Six failed, and none stitched wrong data. One was a bug of the product and four of the harness; `bugs/` has each.
The sixth, `availability-2397`, was unavailable for 5.2 s during an election, against a bound of 5 s. It was not examined, and is a known issue.

The whole check was then repeated on 5bea5c3d, the last change of the code, with seed 759062070. It found no violation among 130,686 archive files and records, 65,148 watermark replies, 97,477 stream events,
27,259 RPC replies and 26,476 replies of clones and restores. All 32 campaign scenarios passed, and all 141 corrupted records were detected.
On the same commit the 45 cases of [the upgrade check](upgrade-check.md) passed, and so did the 259 scripts of fixed bugs.

## A test that depended on real time

`TestMirrorIsReplacedDuringASyncAndItsConcurrencyIsCapped` failed once in the gate, with three concurrent requests under a cap of two. It failed again in one of 120 runs that shared 32 cores.
The first guess was a request of the coordinator, since the cap is for each process. The log of the reproduction showed another cause: the first of the three requests was the last on its connection, and a new connection carried the third.
So the worker had canceled it, and the test's server had not noticed within its latency of 10 ms. The server now counts a request only once its connection carries another, which a canceled request's never does.
The test still expects exactly two, and fails with a cap of three.
