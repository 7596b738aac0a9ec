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
