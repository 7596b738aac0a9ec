# The second reading of replaced tests

The redesign of the consensus deleted or changed about 140 test files. A model that wrote none of them compared each with commit ad0d03ff, for one question: is each fault still injected, with the same promise and limits?

## Method

Three lists: test functions whose name is gone, the diff of those that stayed in their file, and the diff of the bodies of those that moved. The last is needed because a moved test keeps its name
and appears in no mapping. The deleted tests of the etcd catalog and of the old recovery protocol were checked by name against the [coordinator's](coordinator-on-consensus.md#deleted-tests) and the
[store's](state-files.md#deleted-tests) mappings, not line by line. The time constants of the fixtures and of the simulation's checker were compared too. None is looser, and the store's tests now use the shorter default timeouts.

## What was lost, and is back

| Test of ad0d03ff | What its replacement lacked | Now | Result |
|---|---|---|---|
| `TestPendingRemovalKeepsAStoreThatHasTheLastCopies` | It lost the copy before the removal was proposed, not during its commit | The same name | **Failed**: the store left, and the node was `repairing`. The leader now resumes the drain |
| `TestUploadDuringAStoreRemovalIsNotStitched` | The failover and the cancelled drain | Both cases | Passed. After the failover the removal may not have been committed, so the case requires a copy of every reported ledger instead of one watermark |
| `TestRecordOfAnotherNodeIsNotMerged` | The foreign store in a cold start with an empty coordinator, and its settings | `TestStoreOfAnotherNodeDoesNotEndAColdStart` | Passed |
| `TestDuplicateThatWasAdmittedYieldsToTheStoreWithTheData` | The empty duplicate holds the name when the first store returns | `TestStoreWithTheDataTakesItsNameBackFromAnEmptyDuplicate` | Passed, with a narrower promise; see below |
| `TestAddedStoreThatCannotWriteIsNamedAndStopsNothing` | That store in a cold start | `TestColdStartNamesAStoreThatCannotWriteItsRecord` | Passed |
| `TestUpgradeDiscardsTheAnchorsOfAnUnknownEndpoint`, `TestCountersOfAnEarlierVersionContinueUnderTheHiddenName` | The code moved to package `migration`, where no test asserted it | The same names, there | Passed |
| `TestOnlyPeersAreExemptFromTheProxy` | It was listed as a test of etcd, but members must still ignore `HTTPS_PROXY` | `TestMembersAreExemptFromTheProxy` | Passed |

## Promises that changed

| Change | Verdict |
|---|---|
| An empty duplicate that has taken a name keeps it until it stops. It used to yield to the store with the data | Status names the conflict, the watermark stays, and the first store's files are untouched. It costs availability, not an answer |
| The drain of a dead store needs enough stores for `replicas`, and `member remove --lost` replaces a drain during a cold start | Upgrade steps. The second cannot check for last copies, so it asks for `--lost` |
| A directory from before ad0d03ff is not migrated on a disk that refuses every write | It is refused unchanged, and opens once the disk is writable |
| Account files with comments or uneven rows, and outputs that no rename can replace, are refused | Intended. A failed or overlapping write still leaves a whole file |
| Tests of a missing file under a trusted network place it below that network's retention, and `cached_404_of_the_newest_checkpoint` has a time limit there instead of a blamed mirror | A lease now reads such ledgers from the network, so the old position tests no halt |
| `BenchmarkCoordinatorAtFullSize` places segments without `RankStores`, and retries a status that is withheld | It still fails on a lower watermark or another digest. Its figures are not comparable with earlier ones |

## Using the fixes of wrong answers with new inputs

| Input | Result |
|---|---|
| About 100 requests with empty, repeated, misspelled or out-of-range parameters, and the JavaScript SDK 17 | None was ignored. The message for an unknown RPC member spoke of Go types, and now names only the member |
| 152 searches by memo or muxed ID, in pages of 1 and of 1,000, against the decoded operations of 968 ledgers | Equal |
| 121 variants of three account files, and 44 typed ones | `gcwqezqawl`, `MA7QYN` and `CA3D…GAXE` in line 1 were skipped as a header, as was an abbreviated account in a later field of a title. A title of two fields, such as `Report,2024`, was taken for the header. All fixed. `GAAP report` above a header is still refused, since it starts like an account |
| 39 spellings of a time | Right or refused |
| Outputs | `--report` of `sim run`, `sim check` and `sim bench` was still written in place, and by the last two only after the work. Fixed |
| A lake that ad0d03ff exported, exported again | Equal to a new one, and the same content digest as a meta source |
| 400 random scenarios through `sim generate` and `scan` | All passed |
| A halted node, in a browser and through the commands | Each result warns. Status counted one missing file once for each worker; fixed |

## The last changes

Another model, which wrote none of them, read these at `099f6bf6`. Where a row names a defect, it was planted in the product, once.

| Change | Verdict |
|---|---|
| The [tests of the settings](settings-owner.md#changed-tests), and three scripts that add a source by a flag | As strict for the promises that remain. A leader that always takes its configuration fails five tests |
| `--unsafe` in `TestEmptyMajorityFormsANodeOnlyOnceTheIntactStoreIsDeclaredLost`, `TestLostMajorityIsRemovedOnlyAsUnsafe` and `acknowledged_drain_is_lost.py` | The first is stricter, and the others are as strict. Both tests fail without the coordinator's refusal |
| `operator.go` counts voters instead of coordinators | Stricter: a temporary pause no longer permits a removal. Only the targets of the new `after_ms` all count as voters, so such a scenario can hide a needless cold start |
| `acceptExit` is deleted | Stricter: the exit of a coordinator with a full disk is a violation, and status must name the disk |
| `fail_chunks` requires blame only once the engine has failed | Right, since a worker without a chunk has no failure to report. Such a run still counts the fault as fired. With the blame disabled, `failing-worker` and 13 of 16 seeds of `worker` fail |
| The `commit` stage finds the worker by the segment's range | The segment must still be on a store and uncommitted. After a reassignment it can select the later worker instead of the uploader |
| The exemptions of the blame check | The check is new, so none loosens a test of ad0d03ff. They are broad: a pause or a reset excuses any blame of mirrors and trust for the rest of the run, and a pause any blame of its target's disk |
| Real processes may name a disk as slow | Looser than the new check was, but not than ad0d03ff. The pattern matches only reports of latency. The simulator still fails a false one, in 2 of 2 scenarios. A false report that only a starved process causes is now checked nowhere, and the disk's latency in the two failed runs was not measured again |
| `late-coordinators.json` | New. It bounds the lag, but not the failed queries |

Without `-strict`, the simulator's campaign only notes a fault that did not fire, and a stall or wrong blame beside a faulty source. The campaign with real processes has the scenarios of ad0d03ff, and fails on each.

| Product code | Finding |
|---|---|
| The drain of last copies | No defect. If two removals commit together and only those two stores have a ledger, one of them stays; that case was read, not run. Disabling `isNeededAgain` fails its test |
| `clone_rows.go` | No defect was reproduced. A restored node without a mirror kept following through kills of its coordinator. `HasStored` is keyed by range, not by receipt, so a copy that the first release cloned counts as proven if this leader has cloned that range again |

### Sources of a lease

Another model, which wrote none of them, compared these with their versions at `0f5b07f0`. It read them, and planted no defect.

| Change | Verdict |
|---|---|
| `TestFailureWithOutdatedCloneInputIsRetriedOnce` and `TestBlockIsProvisionalOnceASourceHasTheFailedCommittedCheckpoint` became tests of `RetryBlocks` and a table of `cloneInput.extends` | As strict in each half: both orders, one retry and no second, and the cases that must cause none. One expectation is reversed: a source that newly has the first ledger of the range, but not its whole checkpoint, now causes a retry. The call in `workerSet.schedule` that joins the halves has no unit test |
| `TestOutageAtTheStartOfARetryConfirmsAStaleBlock` | As strict. It also requires work while the block is unconfirmed |
| A hung network endpoint is given up after 60 s instead of 6 | A changed promise, stated in the changelog. The time is still exact, and a new case keeps 6 s for a probe |
| The harness repeats the reads of a probe | Only where a test sets `failsAtRandom`; the other tests are unchanged |

### Settings with real processes

| Promise | Runs | Result |
|---|---|---|
| `sync` applies its flags once | 8 restarts with other mirrors, with kills of `sync` and of every coordinator during and after the start; old disks; 3 coordinators to 1 and back | Held. No dropped mirror got a request |
| A removed source does not return | A failover, a cold start with old disks, and empty coordinators | Held for the node's sources; see below |
| `settings apply` during a failover | 24 commands, with a kill or pause of the leader within 120 ms, and one on a node without an identity | Each exited 0, and the next status had its mirrors |
| No credentials in `settings_differences` | 5 forms of a secret, as mirror, meta source and endpoint, in both directions | None in status, the audit report, command output or logs |
| An upgrade keeps the sources, caps, replicas, watermark and digest | Clusters of ad0d03ff and 3652da2 after added, changed and removed sources; `upgrade_matrix.py` for both | Held |

| Finding | Outcome |
|---|---|
| After an edit and `settings apply`, status compares the node with the file that the leader read at its start. Its errors advised to repeat the command, or to set the old value | Fixed: they and the manual advise a restart |
| A coordinator surveys the mirrors of its configuration at each start, so a removed mirror still gets requests for header files. `clone_from` also comes from the configuration | Open, and documented. ad0d03ff has the same survey. It starts before the record is known, and stores no ledger |

## Zones, the index and replayable runs

A model that wrote none of these changes read each diff. "Planted" means that the defect was put into the product once.

| Change | Verdict |
|---|---|
| The tests of `PlanMoves` became tests of one planner | Each fault is still injected. Planted moves to an inaccessible or stalled store, moves without a limit, and a deletion without a verification each fail a test. Every step now also checks replicas and zones |
| Their bounds | Looser, as groups require: an added store may cost twice the least number of copies instead of exactly that, a repair 9/8 of it, and shares may differ by a quarter. A repair is bounded by the 4 partners of a lost zone, no longer by 5 of 7 stores. None of these is a promise of the manual |
| `TestMovesContinueIfASurplusDeletionTakesACopyFromTheAddedStore` is gone | Its outcome, that moves end only when all is placed, is required by every test that settles |
| New rules without a test | A planted deletion of the only copy in another zone passed the package. `TestRandomChangesDeleteNoNeededCopyAndEndWithEverySegmentPlaced` now fails for it. Two preferences are still untested there: repairs to another zone outside any group, and no moves to a failing disk |
| The search's assumption leaves out forgotten stores | A narrower promise, which the manual states. Its case was later split, and neither half has a return together with a rollback. `TestColdStartHearsARunningStoreThatOldDisksHaveForgotten` has, and [failed](zone-and-shard-check.md) |
| `TestStoreWithoutCreditDelaysOnlyOneSegment`, the coverage test, and the index's tests under key rules 3 | As strict. The test of outdated runs is stricter: it reads a file of the release, under both old rules. The pinned hash is of the new rules. The parity test damages 16 pages instead of 32 of a smaller file, and still requires `ErrCorrupt` |
| Five tests moved to virtual time | The same assertions. One is stricter, since it has one attempt instead of five |
| `TestMirrorScenarios` runs in replayable children | The same cases and checks. Each now has one order of events for each commit, where it had a new one in each run |
| The request timeout of `TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate` | Unchanged without the race detector, and four times as long with it. The test asserts the number of concurrent reads and status 200, not a time, so it is as strict |
| The hang detector needs a blocked goroutine, and counts a runnable one outside the bubble | A lock that stops virtual time is still reported, and a loop after 40 s of CPU time. A run in which nothing is runnable or blocked on a lock would now wait without a report, but virtual time advances in that state unless a goroutine is in a system call, which was never reported |

## Tests that format 3 changed

| Test | Change | Verdict |
|---|---|---|
| `TestLimitOnRetainedMetaFreesItAndKeepsTheBytes` | It sets blocks to 64 KiB | The same assertion for a narrower promise: a writer also holds its open block, which ends after 8 MiB, and `MaxRetainedMetaBytes` does not cover that |
| The two tests of query memory for large ledgers | Their backends intercept `ReadExcerpt`, which history now calls | As strict: the budgets and limits are the same |
| `TestBucketIsStoredUnlessItFollowsFromProvenMeta` | One ledger without changes now gives a patch | As strict: it still round-trips that case, and a second case still needs a stored bucket |
| `TestProvenanceIsStoredAndReplaceable` | A copy keeps its version, from 2 on | Right: its blocks are unchanged, and a store must still convert it |
| `TestBackupRestoresAnObjectThatAKilledRunHasAdded` | Its precondition compares the count of files just before the deletion | Stricter: the earlier count was of another state |

## History pages that end by time

The check of a history page over many ledgers took a page with fewer rows than its limit as complete. The API also ends a page after 5 s, with a cursor, and a real run behind a partition did that.
The check now takes the page as complete up to its cursor, or to the end if it has none. That is stricter for a full page without a cursor.

## Shallow meta chunks, served buckets and prepared input

| Change | Verdict |
|---|---|
| The `deep_bucket` fault also claims that the merge has shadows | As strict. The file is still bad on every mirror, and the claim only keeps a store from merging it. Both scenarios still require a fallback, and had 7 and 13 |
| `TestShallowChunkCrossesIntoProtocol20` expects no fallback instead of one at the upgrade | Right for the new promise, with the same checks of methods and archive. It no longer shows that one chunk spans the upgrade; `TestShallowSession` does |
| `TestPrefetchedReadsAreNoMisses` also announces each key of contract data | As strict: those keys are new in the fixture, and it still allows exactly one miss |
| One of four sessions of `TestShallowListEqualsWholeList` skipped the resident entries | Looser: it was the only one that rebased with them in memory. It now runs both ways |
| Flipped bits and wrong pages of a served bucket cover only the records | As strict: the file has no index any more, and the record count is still 256. Stricter in that INIT and LIVE must now be told apart |
| A copied object is compared with the MinLZ stream instead of the gzip file | As strict: still byte for byte, with its size |
| The scan of records is grouped by short and hashed selectors | As strict: the whole answer is still compared |
| Deep buckets are measured by `MeasureIfNewer` instead of described | As strict for the scan, at four versions |
| The worker's fixture, the reservation test and `TestCapIsDividedByDemand` | The fixture checks one more budget, and the second only names its budget. The third has exact values for a smaller idle share |

## RPC before the first watermark

While the watermark is 0, `/v1/` answers 409 and `/rpc` an internal error, both with the code `not_synced`. The checker took the first as an answer and the second as unavailable, with or without a fault.
`zone-84` lost a zone 6.3 s before its first segment was stitched, and so missed the bound of 5 s although every store answered at once. The RPC reply now counts as the answer that the watermark is 0,
and is checked for linearizability, which it was not before.

## The last changes: instance IDs, the checker and hashed lookups

A model that wrote none of these changes read each diff.

| Change | Verdict |
|---|---|
| An instance ID binds only after the first leader | A defect, fixed. The directory of another node that never had a leader won a cold start if it was newer, since generations follow the clock. Its empty record replaced all but the ID, identity and watermark, and the epoch began again. An unsettled ID now counts where its State has the higher position. `TestUnsettledDirectoryOfAnotherInstanceWinsNoColdStart` failed before |
| The same, for directories with data | One with an epoch or a watermark, also a migrated one, is refused as before. An older one with neither is adopted like an empty one |
| A history page is checked up to its cursor | Right, and as strict for a full page. Neither version checks for omissions within the ledger of the cursor, except at its end. `TestHistoryPageMustListEachTransactionBeforeItsCursor` is new |
| RPC's `not_synced` is an answer | Stricter for safety: `TestRPCReplyWithoutASyncedLedgerMustNotFollowAWatermark` shows that a stale one is a violation in five methods. For availability it counts as the 409 of `/v1/` does |
| `TestHorizonSaysAbsentOnlyAtTheEndOfHistory` | Stricter: its repairs have the fields that a coordinator sends, with the same expected results, and three cases are new |
| `TestGapRefusesOnlyTheQueriesThatNeedIt` | Stricter: the same 15 requests and assertions, with delayed marks. The delay can only provoke the race, and no assertion depends on it |
| `TestOnlyWorkersGetBatchScheduling` | Stricter: it checks each thread of the three real processes, instead of a `sleep` |
| Offers and contract data are looked up by a hash | Read, not tested with colliding keys. A collision adds records and removes none: the store returns each record of each block with the hash, and the worker takes the newest version and drops tombstones by whole key. So it gives no wrong entry or absence. The hash has no secret seed, so n chosen keys with one selector cost a worker n² comparisons for a lookup of them |
