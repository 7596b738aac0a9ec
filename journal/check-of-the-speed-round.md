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

## A second check, of the last changes

Another model that wrote none of them checked these. Of the four tests that were changed for intermittent failures, the table above has three.

| Change | Tried | Verdict |
|---|---|---|
| `TestProbeAsksANetworkWhoseWindowHasGrown`, 0236ccd5 | 900 runs on busy cores, and 1,764 with a trace | Equal: only its proxy changed. It still failed 1 and 4 times, because of the race below |
| A learner with a new raft ID, 27d7531b | The two tests of its entry 20 times, and both tests of random histories with `-histories 300`. Not on the real programs | Safe. Only learners leave early, by the usual joint change. The new ID needs admission, and must catch up before it votes |
| The report of a refuted segment, 3ab2ff20 | Its script, and two variants on five stores: both refuting stores are killed before a leader returns; the coordinator is paused, loses its disk and is killed three times as it starts | Every store then gave the true ledger. In the control, `refuted` was deleted before the restart, and the three other stores kept the false one. [Its entry](bugs/forged-new-history.md) lists that limit |

### A race in a probe

A read of an ended lease can set `oldestNetworkLedger` after a probe has reset it, since `readNetworkLedgers` also stores a refusal that arrives for a cancelled context.
The probe then skipped the network, and ended with `no_good_copy`. All four traced failures had that order, which confirms [the lead](bugs/flaky-probe-through-a-proxy.md).
So the test was right, and the worker was wrong. It cost only time, since the next probe resets the value again.
Since 29c6d4d7 a probe ignores that value, and 2,027 of 2,027 runs on busy cores passed. No test forces that order.

### The simulator's `mixed-225`

The checker is wrong, and the node does what [the manual](../docs/availability.md#old-disks) says. Neither was changed, so the seed still fails.

The scenario has a ledger file without a good copy, which halts the sync at 447. Then two of the three voters return with old disks.
After that cold start the node withholds its watermark until it reaches its target, and [a halt does not end that wait](cold-start-guard.md#an-unfinished-sync). Each refusal of status names the halt.
`watchCluster` takes the outcome `halted` only from a status, and ignores `RefusedError.Halt`, so it reports `stalled`. The run had no other violation.

The scenario passes without the old disks, with one old disk, and, expecting `synced`, with a good copy of the file.
A corrected checker should accept a refusal with a settled halt only after faults that allow a withheld watermark. The missing audit report in that state is a known issue of the README.
