# An independent check of the tests and fixes after ec101222

A model that wrote none of these changes read every changed test from ec101222 to 142f4064, and tried the fixes of 1be2039a on the real programs.
No scenario, checker, script or file of `.ci` was changed. Scripts were only added, and the five that left `open.txt` pass.

## Changed tests

| Test | Commit | Verdict |
|---|---|---|
| `TestReplayAfterAnUnprovenStateFile` | 2440fca4 | Stricter, since replay now always meets the forged segment, and `verify` also runs after the repair. But no case synced beside the background proof, as a real upgrade does. **Restored:** a case without proof marks, which asserts only what holds in either order |
| `TestNodeWithoutAnEngineStaysReadyWhileACheckpointIsPublished` | cbb1d45c | Reversed on purpose. Its replacement has the bounds of 12 and 13 and the warning, and `TestReadiness` still has the state `syncing`. Both give the handler a made-up reply, and only a script showed that the leader states the tip. **Added:** `TestWatermarkReplyStatesTheTip` |
| `verify.TestRun`, "segment replaced during the check" | b785c6cc | The repetition moved into the store, whose test had only a move. **Restored:** `TestShortSegmentThatIsReplacedDuringACheckIsCheckedInItsReplacement` |
| `TestFalseOutputThatPassesIsCountedAsInexact` | 4dbcac1f | Stricter for levels 2 and 3, and equal for level 4. It had lost level 1. **Restored** |
| `TestLookupsLeaveAnOverloadedStoreOnceTheSecondHasTheBucket` | 17de44e9 | Equal, for lateness instead of queue time. It no longer requires a background load, since only a bucket with inputs moves that way. **A gap remains:** every test of the package passes if `completeRoute` never sets `IsBackground` |
| `TestLookupsStayWhileTheSecondStoreIsOverloadedToo` | 17de44e9 | Weaker on purpose: a worker no longer knows the second store's queue, so a bucket may move once to a store that is as late. Three tests bound that: sometimes late, most stores late, and every store late |
| `TestNewChunkAsksTheStoreThatHasTheBucketAfterTheRankingChanges` | 17de44e9 | Equal for a change of the groups, which no longer changes the order. A change of the members moves most buckets, and no test covers it. That costs only loads |
| `TestFirstLookupDoesNotReturnToAnUnfinishedLoadAfterTheRankingChanges` | f45c9411 | The comparison of progress is deleted, so it equals `TestFirstLookupStopsWaitingForALoadOnceTheFirstStoreIsListed`, which stays. `TestLoadWithoutProgressIsRacedUnlessAScanWaitsForOtherLoads` has the stuck load |
| `TestLaggingCopyOfAnObjectIsReplacedByAFasterOne`, the fixture of mirror outages | 17de44e9 | Equal. They select the same stores under the new order, and keep their bounds |
| `TestInputsOfASnapOfTheFirstDeepLevelHaveItsHome` | 17de44e9 | Equal. A home is now an index, and a new test requires consecutive ones |
| `TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate` | 47d27ac8 | Equal. It only stopped running beside other tests; its 32 clients, budget and timeout stay |
| `TestPackedBlockKeepsAnyEntries`, `BenchmarkBuildRecordedRun`, the tests of ranks, races and revocations, `TestInputsAnswerUntilTheirSnapIsLoaded`, the sizing model | | Equal. They follow new signatures, or have moved |
| The tests of a lease's result | 3de3e37a | Stricter: they also require the party |
| `TestSyncEnforcesTheTokenOfTheStoreSection` | 1f519b70 | Equal. The paused workers keep the damage that `audit` must report |
| The fixture of the stores' object tests | 4725e255 | Equal. Each store has its own directory, and no assertion changed |

## The fixes on the real programs

| Fix | Tried | Result |
|---|---|---|
| `verify` | 555 runs on a following node of four stores: a drain, an addition, a paused and a dead store, a new leader, lowered `replicas` | No false damage. Two flipped bits and two deleted files were found |
| Lag from the tip | 1,300 samples of `/readyz` and `/v1/watermark` for each engine | The default engine was always ready, without a warning. `none` was never ready far behind the tip |
| `scan` | 93 forgeries within the range: the first, last and root state file, and two in a row. Nine true chains, a node's `/archive`, and the four reference archives | Every forgery made it exit 1, and every true archive passed |
| A lease's party | A full, read-only and damaged worker disk, and failing reads, writes, opens and renames | Always `local_disk` |
| Proofs in the scrub | Each engine, with its clones, restores and upgrades from c11488c6. Objects, reference archives, read errors, and restarts during the proofs | No true segment was quarantined |
| Reads beside absent stores | The recorded load, with pauses and cuts: five stores with two replicas, six with one, and ten with index shards | No wrong or incomplete answer |

One bug showed: [a segment that is refuted without a leader stays in the caches](bugs/forged-new-history.md).

Two results of `verify` on an intact node are right by the manual, but may surprise. Just after `replicas` is raised, the copies that are still to be made count as damage.
And the eight checks of a range follow each other without a pause, so a drain of the tip's short segments outlasted them once, and the check was incomplete.
