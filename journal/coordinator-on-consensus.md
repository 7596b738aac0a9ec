# The coordinator on the one consensus

The coordinator had two sources of truth: an embedded etcd catalog, and a record that a majority of the stores persisted. Package `consensus` replaces both with one record
of at most 48 KiB. This file has what the coordinator had to decide on top of it.

## A watermark takes two commits

A store serves a segment only once the leader has marked it as stitched, and a mark must never be sent for content that a later leader could replace: two meta sources can
differ in what no hash covers. The old order was catalog, marks, the stores' records, report.

| Option | Verdict |
|---|---|
| Commit the watermark, then send the marks | A store reads the record without a coordinator, so it can learn a watermark whose marks never arrive, if the leader dies in between. "Latest" would then name a ledger that no store serves |
| Send the marks, then commit | A store that is absent during a change of leader returns with marks of other content, and serves it before the new leader corrects it |
| Commit `Stitched`, send the marks, wait for `Prepared`, commit `Watermark` | Chosen. It is the old order. One entry carries the next `Stitched` and the previous `Watermark`, so a busy node pays latency and no throughput |

The second commit waits for a majority of the *connected* stores whose disks work. A majority of all members would have kept the rule that two dead stores of four stop the node, although the voters no longer need it.

## What is not in the record

At the size of the public network the receipts take about 80 MB and the anchors 42 MB. The design put the audit counters in the record. They do not fit: they hold the last
statistics of each worker for each mirror, and the resolved errors are up to 100 messages.

| Data | Where | Why |
|---|---|---|
| Fingerprints, digests and provenance of the unfinished segment | The record | At most 10 KiB with 4,096 ledgers a segment, and it must be atomic with `Stitched`. It is dropped rather than let a record with 32 KiB of settings be refused |
| Receipts | A log on every member | They never change once the record has settled them |
| Anchors | A log on every coordinator | A cache. Each batch has the revision of `Record.Anchors`, so an old disk cannot bring revoked anchors back |
| Counters, last halt, time of the tip, recent errors, committed fraction | A summary on the coordinators and three stores | Informative, and up to half a megabyte with 1,000 workers. It is sent every 5 s, and within 250 ms of an event |

The first plan added receipts to the store's session, and a second copy of that code for standby coordinators. Package `replication` is one session for both, and the leader's own
replica is a third peer of the same source. Its protocol is raft's log matching without terms: a member states a count and a checksum of its prefix, and the leader appends, fetches or starts again.

Validating restored receipts all or nothing against the record's digest was rejected. The logs are written after the commit, so after a kill every member is commonly one receipt short, and
the whole list would have been thrown away with its fingerprints. A prefix is trusted as the catalog was: the file is seeded with `node_id`, nothing above the record is used, and the boundaries, the trusted hashes and the floor's digest are still compared.

The logs are not synced on each write. A receipt is also in its segment, so it is lost only if a power loss of every member meets the loss of every copy of that segment.

## Resignation in place of a handover

A leader used to ask the other coordinators who polled them, and to transfer to the best one. Now a leader that lacks workers, or stores that the watermark needs, resigns after 3 s, and waits four times as long before
each further resignation, up to 10 minutes. The cost is that it cannot tell a dead process from an unreachable one: three coordinators without any worker change their leader up to nine times in the first three minutes.
Keeping the hint in the standbys' session would have avoided that for about 30 lines, but it fails exactly when the leader cannot reach the standby.

A leadership that must rebuild its state (a changed endpoint, contradicted anchors, an inherited segment size) keeps its term. It passes what it learned to its successor in memory, which a resignation would have given to another process.

## Slow links

A poll for the leader had a timeout of 2 s, which a round trip of 2 s never meets. The coordinator now ends each poll itself after 1.5 s and says how long it held it, so the client knows the round trip, and adds four of them to its timeouts.
That does not cover a slow link between the leader and the voters, so a call also doubles its timeout after each expiry. Long timeouts would have slowed a failover, so a call now looks for a successor after 600 ms of silence, as a session did.

## What the tests found

- With an empty disk, the leader took the tail's digests for those of the first checkpoints, and crashed. The stitcher had only ever been given digests that start at its own end.
- The first version decided at each step whether a draining store's copies count. A late upload to it made the store needed again while its removal was already proposed, and the watermark passed a segment that then had no copy. The flag now changes only between commits.
- A mistyped trusted hash was refused against the coordinator's own receipts, but only logged against a store's, after which the segment would have been set aside.

A proposal cannot be withdrawn, so the first version still removed a drained store if the last other copy was lost during that commit, and the node went into `repairing`. The leader now keeps such a store
as a member, and the next commit resumes its drain. Only a change of leader between the two commits leaves it removed. A further commit would only move that window, since a copy can be lost
just after any last check. So the removal is recoverable: while a reported ledger has no copy, a removed store is not told that it may be stopped, and status names it and `store add`, which makes its files count again.

## At full size

`BenchmarkCoordinatorAtFullSize` has 187,500 segments, 1,000 workers and 16 stores. Its first run on an overloaded machine took 85 s for one failover. A step over every segment held the leader's mutex for over 2 s, so no heartbeat
was sent, the stores reconnected, and their new inventories caused the next such step, until the leader resigned. The earlier code sent its heartbeats under the same mutex. A session now sends empty commands while it waits for it, and no later run had that loop.

All figures are measured on 11 cores that other jobs shared, so only the comparison means anything. ad0d03ff needed a patch of the benchmark's stores to run at all. The first six runs were alternated.

| Version | Load average | Failover midway | Failover at the end of the sync | Failover 10 s later | Every coordinator's disk lost |
|---|---|---|---|---|---|
| ad0d03ff | 159, 91, 71 | 3.0, 3.4, 5.2 s | 3.2, 4.6, 3.7 s | | 11.7, 18.5, 19.7 s |
| This design | 108, 84, 114 | 2.9, 2.1, 3.6 s | 4.7, 5.5, 5.0 s | | 5.7, 6.2, 7.1 s |
| Sending no receipts until the leader works | 118, 183, 314 | 3.0, 2.7, 3.0 s | 4.5, 6.2, 4.1 s | | 7.5, 8.4, 5.9 s |
| This design again | 318, 337, 350 | 3.5, 3.6, 3.1 s | 7.1, 5.5, 5.5 s | 5.3, 4.9, 4.4 s | 10.5, 10.0, 6.8 s |

The failover at the end of the sync is about 1.2 s slower than before. The last chunks are stitched at once, and the watermark no longer waits for their receipts to be saved, so the new leader must stitch or fetch them again.
Holding back its own sending showed no gain above the noise, and was not kept. In one profile, the leader's work under its mutex took 2.1 s of CPU: 1.4 s of stitching, 0.5 s for the inventories and 0.2 s to load its replica.
Of that, 0.4 s compared receipts with themselves, which is now skipped. The target of 3 s is tested in virtual time on a small node, and has not been shown at full size on an idle machine.

## Size

Without tests, `internal/coordinator` went from 15,585 to 12,852 lines. The control plane as a whole grew from 18,537 to 20,618, against a goal of 2,000 fewer: `consensus` had 3,004 lines, `migration` 876, `replication` 667 and `nodestate` 634 at that
count. The estimate was 1,800 for all four. What did leave is the etcd server.

## Deleted tests

Each row has the fault that the deleted tests injected, and where it is injected now. Tests without a package are in `internal/coordinator`. Tests that only changed their name for the word "catalog" are omitted.

| Deleted | Fault | Now |
|---|---|---|
| `catalog`: `TestKillsDuringTheStartKeepTheCatalog`, `TestLogThatEndsBeforeTheDatabaseIsDiscarded`, `TestRepeatedUnfinishedStartsDiscardTheDirectory`, `TestLoneMemberStartsFromAnyDirectory`, `TestLoneMemberRestartsFromALongLog`, `TestOnlyFailuresOfTheDirectoryAreCounted`, `TestLockedFileKeepsTheCatalog` | A kill during a write; damaged, failing or locked files | `TestPowerLossOfTheCoordinatorLowersNoWatermark`, `TestDamagedFileOfTheCoordinatorChangesNoAnswer`, `TestLeaderWithAFailingDiskFinishesTheSync`; `nodestate`'s tests of each flipped bit and each write. A locked directory now ends the start before any read |
| `catalog`: `TestEmptyMemberDoesNotVote`, `TestMembersWithOldDirectoriesCatchUp`, `TestTwoOldDirectoriesDoNotOutvoteTheCurrentOne`, `TestOldLogThatMeetsItsLeader…`, `TestDivergedMemberRejoins`, `TestSupersededMemberRejoins`, `TestRestartOfAllMembersKeepsContent`, `TestEveryKindOfStartTakesASnapshot`, `TestTermIs…` (2), `TestStoppedPeerThatFallsSilent…`, `rejoin_test.go` (6) | Members restart with old or empty disks, also during another fault | `TestColdStartWaitsForTheNewestStore`, `TestEmptyOrOldCoordinatorIsRebuiltFromTheStores`, `TestCoordinatorsLoseTheirDisksBesideADeadStore`; `consensus`: `TestWatermarkSurvivesRestartOfEveryProcess`, `TestFrozenLeaderAndOldDisksReportNoLowerWatermark`; `replication`: `TestEveryReplicaBecomesEqualToTheSource`; the simulator |
| `catalog`: `TestFailoverKeepsContentAndFencesTheOldTerm`, `TestUnreachableLeaderIsReplacedAndFenced`, `TestStaleLeaderSurvives…`, `TestPeerConnectionsDoNotSurviveAPartition`, `TestPauseDoesNotExpire…`, `TestErrorOfLeadStartsANewTerm`, `BenchmarkFailover`; `TestLeaderWithACatalogQuorumIsFencedByTheStores`, `TestReplacedSingleCoordinatorIsFencedByTheStores`, `TestLateStoreWithAHigherEpoch…`, `TestHalfOfTheStores…` (2); `recovery`: `TestStoresThatIntersectEveryMajorityConfirmALeader` | A leader is killed, frozen, cut off or superseded | `TestFailoverTakesAtMostThreeSeconds`, `TestCutOffLeaderReportsNoWatermark`, `TestOneOfTwoStoresSufficesForStatus`; `consensus`: `TestSupersededTermNeitherReadsNorWrites`, `TestTermMovesToAnotherCoordinator` |
| `catalog`: the three tests of `--reform`; `TestCoordinatorAtANewAddressWaitsForReform`, `TestVoteOfARestartedCoordinatorWaitsForAnAbsentStore`; `recovery`: `TestReplacedMajorityOfCoordinatorsBlocksAColdStart` | Coordinators are lost or move | `TestCoordinatorAtANewAddressTakesOver`, `TestCoordinatorsLoseTheirDisksBesideADeadStore`; `consensus`: `TestColdStartWaitsOnlyForRecentlyPresentCoordinators` |
| `TestLeaderThatTheStoresCannotReachHandsOver`, `TestLeaderThatNoWorkerReachesHandsOver`, `TestWorkerHandoversBackOff…` | A partial partition | `TestLeaderThatTheStoresCannotReachIsReplaced`, `TestLeaderThatLacksAStoreForItsReplicasResigns`, `TestLeaderThatNoWorkerReachesResigns`, `TestResignationsBackOffUntilAWorkerConnects` |
| `TestNewStoreDoesNotCountInPlaceOfAMember`, the three tests of the members file, `TestGrownNodeIsNotNew…`, `TestRefusedStoreIsNotANewNode…`, `TestOldCatalogLearns…`; `recovery`: the tests of the count and of repeated drains | A stranger or an empty store stands in for a member | `TestOtherStoreDoesNotCountInPlaceOfAMember`, which is no longer an expected failure; `TestRefusedStoreIsNotANewNodeAfterTheLossOfTheCoordinator`, `TestOldCoordinatorLearnsTheStoresThatWereAddedSince`, `TestStoreJoinsOnlyByCommand` |
| `TestOldCatalogAndAnOldStore…`, `TestOldCatalogAndAWipedStore…`, `TestEmptyMajorityWaits…`, `TestColdStartWithAStoreDown…`, `TestDrainOfAnUnheardMajority…`, `TestColdStartNamesTheHalt…`, the cold start of `TestDrainOfTheLastCopies…` | A cold start beside an absent store | `TestColdStartWaitsForTheNewestStore`, `TestColdStartContinuesOnceTheDeadStoreIsDeclaredLost`, `TestLossOfAMajorityNeedsTheOperatorsConsent`, `TestEmptyMajorityFormsANodeOnlyOnce…`, `TestCoordinatorWithoutAQuorumNamesTheAbsentStoresAndTheHalt`. The consent is now `--lost`: that command cannot check for last copies |
| `TestRecordOfAnotherNodeIsNotMerged`, `TestFirstStoreDoesNotDecideThePassphrase`, `TestShorterForkWithoutANodeIDIsRefused`; `recovery/disk_test.go` (3) | Another node's directory | `TestStoreOfAnotherNodeChangesNothing`, `TestCoordinatorRefusesTheDirectoryOfAnotherNode`, `TestStoreThatIsNoMemberDoesNotDecideThePassphrase`; `migration`: `TestDirectoryOfAnotherNodeIsNeverMigrated` |
| `TestDuplicateThatWasAdmittedYields…`, `TestWaitingStoreMayReuseTheName…`, `TestDrainedStoreWithoutARecord…`; `recovery`: `membership_test.go` (3), `exclusion_test.go` (3), `TestDuplicateOfADrainedStore…` | Two stores with one name; a drained store returns; a store cannot write | `TestDuplicateOfAConnectedStoreIsNamedAndTakesNothingOver`, `TestDrainedNameIsReusedOnlyByCommand`, `TestAddedStoreThatCannotWriteIsNamedAndStopsNothing`, `TestOneOfTwoStoresIsReplacedAlthoughItCannotWriteItsRecord`. The first process of a name now keeps it, whichever holds more data |
| `TestSettingIsRefusedWithoutAMajorityOfTheStores` | A command without a quorum | `TestSettingIsRefusedWithoutAQuorum` |
| `recovery/model_test.go`, `count_limit_test.go`, the rest of `quorum_test.go` | Random histories of the old protocol | The exhaustive search of `consensus`, and the simulator |
| `TestMetadataOfFormat1…`, `TestUpgradeDiscardsTheAnchorsOfAnUnknownEndpoint`, `TestCountersOfAnEarlierVersion…` | Data of earlier releases | `migration`'s tests on a node of each release; `TestRevokedAnchorsDoNotReturnWithAnOldDisk` |
| `catalog`: `TestSaveAndLoad`, `TestInvalidPeersAreRefused`, `TestEtcdLogs…`, `TestSettledMemberHolds…`, `TestOnlyPeersAreExemptFromTheProxy`, `BenchmarkStart`; `TestFollowingFillsPages…`, `BenchmarkLoadPrefix` | None: they tested etcd's configuration and paging | |
