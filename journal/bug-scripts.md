# One harness for the bug scripts

`testdata/bugs` had 392 scripts in 19 directories, named after rounds of testing, and eight harnesses. Six of those had their own class for a cluster.
The change to named members and one raft group altered the command line of every role, so it would have been made six times, and in scripts that built their own.

| Option | Verdict |
|---|---|
| Port every script to a scenario of the simulator, and delete it | Not done. A script may go only once its scenario fails without the fix, which means reverting 356 fixes. Many need strace, mounts, nginx or a browser |
| Share only the function that builds a command line | Leaves eight copies of everything else, with the same names for different functions |
| **One package, with the calls in every script rewritten by a program** | Chosen. One `Cluster`, and four subclasses that only bring their sources and keep the timeouts, thread counts and memory limits of the harness that they replace |

What differs for a script: every process gets placeholder AWS credentials, and sources and some commands get `GOMAXPROCS=4`, where five harnesses passed the machine's environment. Waits poll every 50 ms, where
some polled every 100 ms. In `mirrors/`, "synced" now also requires all replicas.

## Is it the same check?

All scripts ran against ad0d03ff before any was adapted, 20 at a time on 11 cores of a machine at a load of up to 320 (measured, one run). All 36 open ones showed their bug, and 349 of the other 356 were right.
Five had been broken by the rewrite, and were repaired: two used the browser, one read a renamed file, one needed a directory that another user can enter, and one timed out because its node had lost cores.
Of the other two, one bounds a sync at 12 s, and one has a race with its own second backup. The rewritten scripts were not run against the builds before their fixes.

## After the change of consensus

A script keeps its fault and its promise. Its setup changed in these ways:

| Before | Now |
|---|---|
| A store joined by connecting, or after a higher `--stores` | `Cluster.add_store` runs `store add`, and adds the name to `store_names` as that command advises |
| `store drain` of an absent store during a cold start | `member remove --lost` |
| `--reform`, and drains without a quorum, beside paused members | `continue_without` tries every command except `--unsafe`. Whether or not the side continues, no store may report a lower watermark |
| A new build started on an old cluster | `Cluster.upgrade` runs `upgrade` first |
| Damage to etcd's log, and an error when its database is opened | The same fault in each file of the coordinator |
| A store on another node's directory had to answer 503 | It may also exit 2 |

`check_watermark_fall` passes if the node reports nothing, so a node that never recovered passed several scripts. Those that were rewritten now also require, with `check_recovery`,
the earlier watermark once every member runs.

Five scripts changed more:

| Script | Change |
|---|---|
| `storage/verify_counts_one_store_twice.py` | It has one coordinator again. A proxy leads the dead store's address to the other store, since a restart of that one would now be a cold start |
| `drains/removal_completes_after_loss_of_copies.py` | A removal is no longer pending on one store's disk. The target now dies with its first copies, before the removal is proposed |
| `consensus/drained_majority_confirms_old_catalog.py` | The two stores are paused and drained in turn, since a drain needs a quorum. The `half_of_the_stores` scripts pause members at once |
| `consensus/silent_voter_causes_no_cold_start.py` | It required a 503, because a restarted coordinator had voted. None does now. It restores an old disk, and requires no lower watermark |
| `drains/drain_of_replaced_store.py` | The replacement has the name of the store that it replaces |

Three scripts in `reports/` accept the refusals of the strict account files and of atomic output: `header_misaligns_column.py`, which gained the same case as valid CSV,
`audit_report_not_renamable.py` and `locked_output_blocks_command.py`. Each requires that the refusal changes nothing.

## Deleted

| Script | Mechanism that is gone | What injects the fault now |
|---|---|---|
| `admission_retry_blocks_data_disk.py` | The second volume for admission files | A store has one volume. Slow writes of its state file: `slow_disk` in the simulator |
| `admission_write_blocks_session.py` | The same | Those writes during a change of leader: `consensus/slow_store_delays_cold_start.py` |
| `failed_admission_copy_is_resolved.py` | The same | A state file that cannot be written, and stays in status until it can: `identity/new_store_cannot_write_identity.py` |
| `deleted_admission_copy_stays_in_status.py` | The admission file beside the directory | A new node after an earlier one, under a read-only parent: `identity/predecessor_directory_under_deployed_mounts.py` |
| `predecessor_directory_without_external_admission.py` | The same | It had become equal to `identity/predecessor_directory_served_without_leader.py` |
| `undetected_shift_of_column.py` | Guessing shifted columns | It was an expected failure, deleted in the wrong belief that no program can detect it. It is restored, and [passes](account-files.md) |
| The variant `--undercount` of `consensus/new_store_first.py` | Membership by count | The script without it |

## What the scripts found in the new consensus

| Script | Regression | Outcome |
|---|---|---|
| `clones/inherited_segment_size.py` | A coordinator without its disk panicked while it restored its receipts | Fixed |
| `drains/upload_during_store_removal.py` | Two stitched segments left the node with a drained store | Fixed |
| `storage/unstitched_segment_on_dead_store.py`, in 2 of 7 runs | No leader, for good, beside one dead store, after a vote had begun to move | Fixed |
| The two `identity/only_store_*_is_foreign_at_upgrade.py` | An upgrade adopted the store of a fork, and served it | Fixed |
| `identity/upgrade_on_full_disk.py`, `identity/admission_is_not_retried.py` | A store with a full disk did not start after an upgrade | Fixed |
| `consensus/acknowledged_drain_is_lost.py` | `member remove` exited 0 for a removal that a restart undid | It exits 4 while the removal is pending. The script accepts that, if the node then names the member and a repetition works |
| `consensus/catalog_between_drain_and_replacement.py`, `consensus/outdated_members_file.py` | The watermark fell if only rolled-back disks had known of an added store | The promise is narrower: it needs that store in `store_names`, and the scripts now add it |
| `storage/only_store_is_read_only.py` | With one coordinator, the only store cannot be replaced once its disk is read-only, since both are voters | Open: a commit needs two disks. Copy the directory to a good disk instead |

Four more scripts changed without a regression. `identity/upgrade_on_full_copy_on_write_disk.py` uses a directory that ad0d03ff wrote, instead of an edited version number.
`backups/backup_run_breaks_readers.py` waits for its second backup before it checks that one. Two scripts of `--output` write a statement, since `holders` now refuses an issuer that does not exist, and `reports/killed_overwrite_loses_output.py` accepts a refusal in its control too.

On commit bb03e255, all 386 scripts outside `open.txt` were right in one run (measured, 18 at a time).

## Second reading

A model that had not written the adaptations compared the scripts above, the six that use `continue_without` and the deleted ones with those of ad0d03ff. The other adapted scripts were not compared.

The harness can fail: nine of nine scripts that were open in ad0d03ff, from `clones/`, `following/`, `meta/`, `mirrors/` and `reports/`, show their bug on that build (measured, one run).

These had become weaker. Each passes after its change (measured, one run), and none was run against a build with its bug, except `killed_overwrite_loses_output.py`.

| Script | Weakness | Change |
|---|---|---|
| `identity/rollback_makes_member_foreign.py` | It injected nothing: the old build refused the key `store_names`, and opened no directory | The old build must accept the configuration. It also rolls back to ad0d03ff |
| `drains/drain_of_replaced_store.py` | Its drain is refused, and its replacement has the old name | `drains/removal_of_replaced_store.py` has the original fault, with `member remove --lost` |
| `consensus/silent_voter_causes_no_cold_start.py` | The leader could update the old disk before it failed, and no status at all passed | Two more attempts without that leader, and `check_recovery` |
| `consensus/single_coordinator_is_not_fenced.py`, `consensus/half_of_the_stores_confirm_replaced_coordinators.py` | They passed if the side did not continue, although it does | It must continue, and keep its watermark after the others return |
| `consensus/moved_coordinator_address.py` | It passed if the new process never led | It must lead once the former one ends. In `continue_without`, a refusal must be a 503 |
| `identity/upgrade_on_full_copy_on_write_disk.py` | It no longer required the state `synced` | It does once the writes succeed, without a restart |
| `identity/new_store_cannot_write_identity.py` | It watched status for 4 s, where the deleted scripts outlasted the minute for which an error is reported | The error must last for 70 s, and end after its cause |
| `reports/killed_overwrite_loses_output.py` | The refusal came before the call that strace kills | A second command is killed at its rename |
| `reports/locked_output_blocks_command.py`, `reports/header_misaligns_column.py` | Any exit code 2 passed | The refusal must name the file, and write nothing |
| `storage/verify_counts_one_store_twice.py` | Any failure of `verify` passed, as in the original | It must count one of two copies |

As strict as before, or stricter: `reform_then_return.py`, `reform_beside_running.py`, `drained_majority_confirms_old_catalog.py`, `backup_run_breaks_readers.py`, `provisional_block_hides_halt.py` and
`audit_report_not_renamable.py`. `removal_completes_after_loss_of_copies.py` kills the target earlier, because the pending removal of the original no longer exists. The reasons for the deletions hold.

These promises are narrower, which no script can repair:

| Case | Now |
|---|---|
| `drains/removal_of_replaced_store.py --old-configuration` | The watermark falls, from 2092 to 2050 in one run, after one `member remove --lost` without `--unsafe`. The open bug of ad0d03ff remains if the restored `store_names` lacks the added store |
| `consensus/half_of_the_stores_confirm_old_leader.py`, `consensus/moved_coordinator_address.py` | The cut-off side used to continue, with the other side fenced. It now refuses without `--unsafe`, and nothing is promised with it |
| The only store has a full disk at an upgrade | It serves ledgers, but status is a 503 until the disk has space, since that store is a voter |

`TestMirrorScenarios` has the same cases, sources of trust and checks in the simulator, and now also requires a halt in the log where one is expected. Its 30 s are simulated, so they exclude processor time.
One of its runs is weaker since a later change: `cached_404_of_the_newest_checkpoint` under a trusted network has a time limit, and no check of blame.

## Scripts that tests have replaced

A script is deleted once a test is seen to fail without its fix. For 115 scripts, one entry of `bugs/` names both the script and Go tests, and a commit adds those. That commit's product code was reverted: in today's code
where the patch still applied and compiled, which it did for few, and otherwise in the commit itself. A test counts if it then failed, and passed with the fix.

74 scripts were tried before the time ran out, and a test failed for 65. The tests of 6 did not compile without the fix. Those of 3 passed, so they do not cover their bug: `lost_store_disk_halts_repair.py`,
`slow_readers_without_disk_space.py` and `slow_readers_are_aborted.py`. A script stayed if it shares its entry with more scripts than tests failed, if another script imports it, if it runs an earlier release, or if it injects the fault of a script that was deleted above.

| Deleted script | What fails without the fix | Reverted in |
|---|---|---|
| `backups/killed_run_rebuilds_empty_manifest.py` | `TestKilledRunWithoutAnyManifestKeepsTheLedgers` | Today's code |
| `clones/clone_drops_source_in_last_segment.py` | `TestFollowerReadsExpiredLedgersOfTheLastSegmentFromTheCloneSource` | Its commit |
| `clones/clone_refuses_source_without_passphrase.py` | `TestNodeWithoutArchiveIsRefusedUnlessItsManifestFailsTransiently` | Its commit |
| `clones/clone_refuses_starting_source.py` | `TestNodeAtWatermarkZeroIsUsable` | Its commit |
| `clones/dead_mirror_stalls_restore.py` | `TestCloneSourceRemainsAMirrorUntilThePlannerReleasesIt`, `TestSourcesAreKeptWhileTheyHaveLedgersOfTheUnfinishedSegment` | Today's code |
| `clones/inherited_segment_size.py` | `TestContradictedSegmentSizeIsNeverConfirmed` | Its commit |
| `clones/restarted_restore_waits_for_state_file.py` | `TestFollowerDoesNotProbeABackupForAStateFile` | Its commit |
| `clones/restore_stalls_at_digest.py` | `TestSourcesAreKeptWhileTheyHaveLedgersOfTheUnfinishedSegment` | Its commit |
| `clones/restored_follower_waits_for_state_file.py` | `TestFollowerDoesNotWaitForACheckpointThatACloneSourceHas` | Its commit |
| `commands/check_accepts_mirror_without_buckets.py` | `TestCheckSamplesEveryCategoryThatTheEngineNeeds` | Today's code |
| `commands/killed_generator_leaves_temporary_files.py` | `TestGenerateRemovesTheTemporaryFilesOfAKilledRun` | Today's code |
| `commands/restart_ignores_low_trusted_hash.py` | `TestNewLeaderComparesASingleTrustedHashBelowManyCheckpoints` | Its commit |
| `consensus/leader_cut_off_from_stores.py` | The [simulator's](simulator.md#can-it-fail) kind `one-way` | Today's code |
| `consensus/restart_after_drain_awaits_running_store.py` | The [simulator's](simulator.md#can-it-fail) kind `drain` | Today's code |
| `drains/added_unwritable_store_stops_node.py` | `TestAddedStoreThatCannotWriteIsNamedAndStopsNothing` | Its commit |
| `drains/removal_completes_after_loss_of_copies.py` | `TestPendingRemovalKeepsAStoreThatHasTheLastCopies` | Its commit |
| `drains/upload_during_store_removal.py` | `TestUploadDuringAStoreRemovalIsNotStitched` | Its commit |
| `exports/export_hides_lake_with_older_paths.py` | `TestLakeExportRefusesTheOlderPathsOfALakeWithAManifest` | Today's code |
| `following/fork_is_stitched_below_trusted_hash.py` | `TestWalkStartsAtTheLowestAnchorOfACheckpoint` | Its commit |
| `following/limited_get_network_blocks_first_start.py` | `TestEndpointThatLimitsOnlyGetNetworkSuppliesAnAnchor` | Its commit |
| `following/misrouted_endpoint_stops_following.py` | `TestEndpointIsRefusedOnlyWhileItLeadsToAnotherNetwork` | Its commit |
| `following/present_error_floods_resolved_errors.py` | `TestFailingCopyWithAChangingMessageIsNotResolved`, `TestUnhealthyEndpointWithAChangingMessageIsNotResolved` | Today's code |
| `following/tip_below_first_checkpoint_stalls.py` | `TestFollowerReportsItsWaitForACheckpointBelowTheWindow`, `TestFollowerUsesAMirrorThatIsAheadOfTheNetwork` | Its commit |
| `following/wrong_mirror_ends_checkpoint_wait.py` | `TestFollowerReportsItsWaitForACheckpointBelowTheWindow` | Its commit |
| `identity/foreign_segment_page_is_served.py` | `TestArchiveFileWithAPageOfAnotherChainIsReadFromAReplica` | Its commit |
| `limits/balance_uploads_abort_each_other.py` | `TestSmallBodiesWithoutALengthDoNotAbortEachOther` | Its commit |
| `meta/provenance_ends_during_repair.py` | `TestProvenanceReachesTheWatermarkDuringARepair` | Its commit |
| `meta/trusted_segment_is_unrepairable.py` | `TestTrustedCopyWithAWrongStateIsSelectedBesideAProvenOne` | Today's code |
| `mirrors/trickling_probe_blocks_failover.py` | `TestMirrorThatWasDemotedByAnOutageRelievesASlowOne` | Its commit |
| `mirrors/worker_write_error_floods_resolved_errors.py` | `TestLocalErrorWithAChangingMessageIsOneErrorForEachWorker` | Its commit |
| `queries/archived_entry_served_as_deleted.py` | `TestArchivedEntryIsCreatedOnlyAfterItsRestoration` | Today's code |
| `queries/backfilled_payout_halts_sync.py` | `TestBackfilledMintsAreToldFromTransfersOfTheIssuer` | Today's code |
| `queries/fee_bump_fee_ignores_refund.py` | `TestFeeOfAFeeBumpIsNetOfItsRefund` | Today's code |
| `queries/reconciliation_event_at_upgrade.py` | `TestEventsAreRecoveredInTheLedgerOfAVersionUpgrade`, `TestLumensCreatedInTheUpgradeToProtocol8HaveAMintEvent` | Its commit |
| `reports/long_output_name.py` | `TestOutputMayHaveTheLongestFileName` | Its commit |
| `reports/output_loses_owner.py` | `TestOutputKeepsItsOwnerAndGroup` | Its commit |
| `reports/zero_padded_ledger_is_octal.py` | `TestZeroPaddedIntegerFlagsAreDecimal` | Its commit |
| `storage/bucket_index_two_bits.py` | `TestFlippedIndexBitOfAnOpenFileNeverHidesAnEntry`, `TestMergeDoesNotCopyADamagedTag`, `TestZeroedOrMisplacedIndexPageNeverHidesAnEntry` | Today's code |
| `storage/copied_segments_are_not_synced.py` | `TestFilesCopiedBeforeOpenSurviveAPowerLoss` | Its commit |
| `storage/restart_syncs_every_recent_segment.py` | `TestSegmentsAreSyncedConcurrentlyAtOpen` | Today's code |
| `storage/store_write_error_floods_resolved_errors.py` | `TestFailedRenamesOfSegmentsHaveOneMessage` | Today's code |

## After format 3, zones and the new index

344 of the 348 scripts of fixed bugs passed in one run, beside other tests. Three of the others are now in `open.txt`, unchanged, and their causes are not examined:

| Script | Result |
|---|---|
| `copies_slow_down_shared_link.py` | 1.72 times the bytes, where its limit is 1.7. [Hedges caused that](mirror-bytes.md#hedges-on-a-full-link), and it passes again |
| `slow_statement_never_completes.py`, `balances_batch_never_shrinks.py` | Each delays every read of the disk, and its command had not ended after 140 s. Format 3 may need more reads for one ledger |

`foreign_index_page_not_found.py` fails in its setup, because it assumes the fixed blocks of the previous index. It needs the new layout, and until then fails `.ci/run bugs`. `TestPageOfAnotherFileNeverHidesAKey` injects the same fault.

## Scripts replaced after mutation

Reverting commits rarely compiles, so each fix was undone by hand in commit 49fe1d88. All mutations went into one scratch tree, each behind a condition on an environment variable, so one build of the program and of each test binary served all.
A script was deleted if its test passed without the mutation and failed with it. The script also ran against the mutated program, which shows whether the mutation is its bug: 85 of the 90 then showed it (measured, one run each).

Three tests passed with the mutation, while they were thought to cover the fix. Each fails with it now:

| Test | Why it passed | Change |
|---|---|---|
| `TestUnsatisfiableSizeRequestIsNotRepeated` | Its server's fourth reply is an empty file, which a later fix made invalid too | It counts the requests, and has the script's reply 206 |
| `TestFlagsRestoreARemovedSourceAtTheNextStart` | The settings keep only the last removal, which was never that of the mirror | Each kind of source is removed last once |
| `TestBackupRestoresAnObjectThatAKilledRunHasAdded` | A run now rereads every kept segment, so `objects_digest` matters only with `--no-check` | It runs in both modes |

The tests of account files gained eight files that only scripts had, and that of a refused output gained the caller's lock. The fixtures that no script uses any more are deleted.

A star marks a script that did not show its bug with the mutation, although its test failed. In four, a later fix hides the bug from the script. In `relative_data_changes_other_node.py`, the mutation also gives both nodes one directory.

| Deleted script | Test that fails | Mutation |
|---|---|---|
| `backups/backup_below_first_checkpoint.py` | `TestBackupBelowTheFirstCheckpointIsRestored` | A clone source needs a header file |
| `backups/backup_does_not_restore_object.py` \* | `TestBackupRestoresAnObjectThatAKilledRunHasAdded` | `objects_digest` is ignored |
| `backups/backup_keeps_damaged_segment.py` \* | `TestBackupRepairsEveryDamagedFile` | Kept files are not reread |
| `backups/backup_manifest_unrepairable.py` | `TestBackupRepairsTheFileThatVerifyNames` | Segments without a manifest are refused |
| `backups/backup_stops_at_bad_sector.py` | `TestBadSectorInAnyKeptFileIsRepaired` | EIO is no reason for a replacement |
| `backups/bad_sector_stops_backups.py` | `TestUnreadableSegmentKeepsNoLaterLedgerOut` | EIO in a check ends the run |
| `backups/lagging_node_lowers_backup.py` | `TestRunWithUnreadableManifestNeverLowersTheBackup` | Segments without a manifest set no lower bound |
| `backups/overlap_deletes_published_segments.py` | `TestOverlappingRunsKeepEverySuccessfulBackup` | Every unlisted short segment is deleted |
| `backups/overlap_without_conditional_writes.py` | `TestOverlappingRunsKeepEverySuccessfulBackup` | No copy is written under `versions/` |
| `backups/restore_flags_lack_engine.py` | `TestBackupWithoutAnEngineIsRestoredWithItsPrintedFlags` | `--engine` is not printed |
| `backups/transient_error_empties_manifest.py` | `TestRunWithUnreadableManifestNeverLowersTheBackup` | A run starts with an empty manifest |
| `backups/verified_backup_wrong_passphrase.py` \* | `TestBackupRepairsTheFileThatVerifyNames` | The state file's passphrase is not compared |
| `commands/absent_mirror_directory_exits_2.py` | `TestSyncTreatsAnAbsentDirectoryOfAStoredSourceAsAnOutage` | A stored mirror's directory is required |
| `commands/check_disagrees_with_sync.py` | `TestCheckWithoutAnEngineAgreesWithTheSync` | The target is not rounded down |
| `commands/check_rejects_one_empty_bucket.py` | `TestEmptyBucketsOfOneMirrorAreNoLackOfHistory` | The first mirror's size of 0 decides |
| `commands/key_in_mirror_path.py` | `TestNormalizeURL` | Lower-case path elements are shown |
| `commands/mirror_add_drops_credentials.py` \* | `TestChangingCapsByNameKeepsTheCredentials` | A name with caps replaces the URL |
| `commands/mirror_credentials_cannot_be_removed.py` | `TestAddingAURLWithoutCapsRemovesTheCredentials` | A bare URL keeps the stored one |
| `commands/mirrors_with_one_name.py` | `TestSourcesOfOneNameAreMergedOrRefused` | Two URLs of one name are accepted |
| `commands/readded_mirror_loses_credentials.py` | `TestAddingANameWithoutAProbeKeepsTheCredentials` | Configured mirrors are not searched |
| `commands/refused_flags_exit_1.py` | `TestSyncExitsWithTheUsageCodeForFlagsThatItsCoordinatorRefuses` | A `FlagError` has no exit code of its own |
| `commands/relative_data_changes_other_node.py` \* | `TestConfiguredDataIsRelativeToTheFile` | `data` is relative to the working directory |
| `commands/remove_last_usable_source.py` | `TestLastArchiveBesideABackupIsNotRemoved`, `TestLastMetaSourceOfTheMetaEngineIsNotRemoved` | A backup counts as an archive. The last meta source may go |
| `commands/removed_mirrors_fill_settings.py` | `TestRemovedMirrorsNeverFillTheSettings` | Every removal is kept |
| `commands/sync_ignores_mirror_flag.py` | `TestFlagsRestoreARemovedSourceAtTheNextStart` | A removal overrides the flags |
| `commands/sync_ignores_section_keys.py` | `TestSyncAppliesTheKeysOfItsRoles` | No key is passed to a child |
| `commands/trusted_hash_below_first_checkpoint.py` | `TestTrustedHashBelowTheFirstCheckpointIsRefusedWithoutAnEngine` | A target of 0 is accepted |
| `drains/data_flag_drains_other_cluster.py` | `TestDataFlagOverridesTheConfiguredCluster` | Configured addresses override `--data` |
| `drains/replicas_stop_watermark.py` | `TestChangesThatWouldStopTheWatermarkAreRefused` | An increase needs no writable stores |
| `exports/export_hides_lake_without_manifest.py` | `TestLakeExportKeepsTheLayoutOfALakeWithoutAManifest` | The layout of a lake's objects is ignored |
| `exports/export_overwrites_trusted_hashes.py` | `TestExportKeepsTheTrustedHashesOfTheOperator` | Any `trusted-hashes.json` is replaced |
| `exports/export_strips_pending_merges.py` | `TestExportWithoutAnEngineKeepsPendingMerges` | An existing state file is replaced |
| `exports/lake_export_keeps_wrong_object.py`, `exports/lake_export_keeps_wrong_objects.py` | `TestLakeExportComparesTheMetaOfExistingObjects` | A contradicting object is not reported |
| `exports/lake_export_mixes_chains.py` | `TestExportLeavesPartialOutputOfAnotherChainUnmodified` | A lake's objects are not compared first |
| `exports/output_of_another_chain.py` | `TestExportLeavesPartialOutputOfAnotherChainUnmodified`, `TestBackupLeavesForeignOutputUnmodified` | `CheckOutput` accepts everything |
| `exports/overlapping_exports_lower_root.py` | `TestExportKeepsTheRootStateOfAnOverlappingExport` | The root state is replaced unconditionally |
| `exports/overlapping_exports_mix_chains.py` | `TestExportToS3ExcludesAnotherChainBeforeItsFirstFile` | An export stores no claim |
| `exports/scan_accepts_damaged_root.py` | `TestDamagedRootStateIsListed` | `currentLedger` need not be a checkpoint |
| `exports/second_export_replaces_trusted_hash.py` | `TestRepeatedExportsKeepASingleHashOfTheOperator` | Any file of one hash is replaced |
| `following/failing_get_network_stops_following.py` | `TestPassphraseOfASingleEndpointIsCheckedIfItIsOffered` | Only a refusal skips `getNetwork` |
| `following/flapping_endpoint_beside_lagging.py` | `TestFailingEndpointKeepsItsLastAnswer` | A failing endpoint loses its tip |
| `following/follower_serializes_sync.py` | `TestFollowerFarBelowTheTipYieldsItsRangesToChunks` | A follower far below the tip is not behind |
| `following/get_ledgers_outage_skips_ledgers.py` | `TestPollerSkipsNothingWhileEveryPageIsRefused` | A window of one ledger is definite |
| `following/leader_cut_off_from_network.py` | `TestLeaderReachesTheNetworkThroughAnotherCoordinator` | The leader has no relays |
| `following/network_key_in_status.py` | `TestErrorsHideTheURLThatAServerQuotes` | A server's message is not redacted |
| `following/network_none_abandons_sync.py` | `TestNetworkRemovalIsRefusedDuringAnUnfinishedSync` | `network=none` is always accepted |
| `following/slower_endpoint_is_never_heard.py` | `TestLateAnswerCountsInTheNextPoll` | A poll cancels its slower calls |
| `following/two_endpoints_without_get_network.py` | `TestEndpointWithoutGetNetworkIsUsedUnlessASiblingContradictsIt` | Several endpoints require `getNetwork` |
| `limits/head_meta_not_cancelled.py` | `TestHeadRequestReadsOnlyTheStartOfAStream` | A reply to HEAD is computed whole |
| `meta/endless_first_lake_object.py` | `TestFirstObjectHasTheLimitsOfAnyOther` | The search for a style reads a whole object |
| `meta/engine_none_ignores_movements.py` | `TestMovementsAreRefusedWithoutMeta` | Movements do not require meta |
| `meta/engine_none_refuses_root_state.py` | `TestStateFileIsExactOrRefusedWithoutAnEngine` | The root state is refused like any other |
| `meta/forged_ttl_before_protocol_23.py`, `meta/forged_ttl_is_served.py` | `TestForgedFinalTTLIsRefused` | Final entries are not compared with the state |
| `meta/lake_manifest_ignores_retry_after.py` | `TestRetryAfterOfTheManifestIsHonored` | A 429 for the manifest leads to an RPC call |
| `meta/lake_with_403_is_never_read.py` | `TestPathStyleIsFoundOnAServerThatForbidsAbsentObjects` | A 403 ends the search for a style |
| `meta/manifest_error_pins_layout.py` | `TestFailedManifestRequestDoesNotFixTheLayout` | A manifest is read once |
| `meta/none_omits_pending_merges.py` | `TestStateFileIsExactOrRefusedWithoutAnEngine` | Cleared merges are served |
| `meta/remove_lake_removes_last_mirror.py` | `TestLastMirrorIsNotRemovedAsAMetaSource` | A meta source's URL skips the checks |
| `meta/removed_meta_source_never_returns.py` | `TestFlagsRestoreARemovedSourceAtTheNextStart` | A removal overrides `--meta-source` |
| `meta/repaired_manifest_is_not_reread.py` | `TestRepairedManifestIsReadAgain` | A manifest is read once |
| `mirrors/size_request_loop.py` | `TestUnsatisfiableSizeRequestIsNotRepeated` | A request for a size restarts after 416 |
| `queries/circular_payment_negative_balance.py` | `TestStatementPropertiesOnRandomChains` | Rows have the order of the events |
| `queries/deleted_entry_served_as_archived.py` | `TestDeletionIsNotAcceptedAsAnEviction` | Evicted keys are not checked |
| `queries/early_self_payment.py` | `TestStatementPropertiesOnRandomChains` | Each self-payment has rows, the debit first |
| `queries/history_omits_adjustments.py` | `TestStatementPropertiesOnRandomChains` | Movements omit adjustments |
| `queries/history_omits_offsetting_trades.py` | `TestStatementPropertiesOnRandomChains` | History needs a changed entry |
| `queries/impossible_asset_code.py` | `TestImpossibleAssetCodeIsRefused` | A code may have any character |
| `queries/last_live_ledger_is_archived.py` | `TestContractBalanceThroughExpiryEvictionAndRestoration` | A TTL excludes its last ledger |
| `queries/resubmitted_transaction.py` | `TestHashSelectsTheInclusionThatConsumedItsSequenceNumber` | Any inclusion ends the search |
| `queries/same_second_balance_changes.py` | `TestTimeIsAnsweredOnlyOnceNoLaterLedgerCanShareIt` | The next ledger closes a second later |
| `queries/statement_omits_swept_deposit.py` | `TestContractTransfersWithoutNetChangeAreListed` | A statement does not search the account's topic key |
| `queries/unknown_parameters.py` | `TestEveryRouteRefusesUnknownParameters` | Routes without parameters ignore them |
| `reports/accounts_rows_dropped.py` | `TestParseAccountsRefusesWhatItWouldDrop` | A row that starts with `#` is skipped. Leading rows without an account are skipped |
| `reports/accounts_rows_still_dropped.py` | `TestParseAccountsRefusesWhatItWouldDrop` | A row that starts with `#` is skipped |
| `reports/audit_report_not_renamable.py` | `TestBindMountedOutputIsRefusedBeforeTheWork` | A mount point is not detected |
| `reports/audit_report_to_stdout_erases_file.py` | `TestAuditReportToDevStdoutKeepsARedirectedFile` | `/dev/stdout` is opened again for the audit report |
| `reports/comment_like_header_hides_shift.py`, `reports/extra_field_shifts_column.py`, `reports/header_misaligns_column.py` | `TestParseAccountsRefusesShiftedColumns` | A row may be longer than the header |
| `reports/convertible_memos_not_escaped.py` | `TestIdentifierIsNotConverted` | Only plain numbers are escaped |
| `reports/killed_overwrite_loses_output.py` | `TestUnusableOutputIsRefusedBeforeTheWork` | A file behind a descriptor is overwritten in place |
| `reports/locked_output_blocks_command.py` | `TestUnusableOutputIsRefusedBeforeTheWork` | A file behind a descriptor is locked and overwritten |
| `reports/output_loses_file_mode.py` | `TestOutputKeepsItsModeAndIsWholeAfterOverlappingCommands` | The mode is always 0644 |
| `reports/output_through_symlink.py` | `TestOutputBehindSymbolicLinksIsReplacedOnlyOnSuccess` | A link is truncated and written in place |
| `reports/output_to_stdout_erases_file.py` | `TestOutputToDevStdoutUsesTheInheritedDescriptor` | `/dev/stdout` is opened again |
| `reports/overlapping_outputs_mix.py` | `TestOutputKeepsItsModeAndIsWholeAfterOverlappingCommands` | The temporary file has a fixed name |
| `reports/quoted_title_shifts_column.py` | `TestParseAccountsReadsEveryAccount` | A header that starts with `#` loses its quotes |
| `reports/second_break_ends_statement.py` | `TestRetryTimeoutRestartsAfterProgress` | Progress does not restart the retry timeout |

These stay, although a test failed with their mutation:

| Scripts | Reason |
|---|---|
| `second_backup_memory.py`, `two_backups_leak_connections.py`, `burst_after_small_ledger.py`, `mirror_large_records.py`, `forged_size_window_exhausts_memory.py`, `balances_batch_never_shrinks.py` | They measure the memory, descriptors or time of a real process, so they also find other causes |
| `lagging_first_endpoint.py`, `unusable_second_endpoint_is_silent.py`, `coordinator_crash_reverts_mirror_commands.py` | The fix spans two packages, and the test covers one |
| `slow_first_lake_object.py` | The test has an endless object, and no slow one |
| `trickling_endpoint_stops_following.py`, `withdrawal_ends_status.py`, `retry_after_blocks_failover.py` | The script passed with the mutation, for an unknown reason, so it may check another mechanism |

`backup_unreadable_directory.py` stays without a trial: root can read the directory of `TestBackupIgnoresAnUnreadableDirectory`.

## After the redesign of objects, bucket loads, reads, keys and balancing

No script found a regression of the product. The runs were 12 or 14 at a time, on 11 cores of a machine at a load of 100 to 380 (measured, one run each). Both scripts of `open.txt` still show their bug.

| Commit | Passed | Failed | Cause |
|---|---|---|---|
| 49fe1d88 | 346 of 349 | `restored_meta_source_waits_a_minute.py` | Its setup: a lake now supplies a missing header file. The script also removes that batch of the lake now, and keeps its check |
| | | `verify_memory.py`, `balances_batch_never_shrinks.py` | A timeout |
| 1bca6ffb | 276 of 279 | `backup_run_breaks_readers.py` | Its setup, in 6 of 16 repetitions too: if the chain completes a segment during the first backup, no reader requests the short one |
| | | `flapping_endpoint_beside_lagging.py` | A lag of 13 ledgers at the 90th percentile, where 4 are allowed. It had passed in the first run, and was being deleted |
| | | `delayed_stores_rotate_leadership.py` | Five terms in 25 s. It then passed three of three runs, as did the build before the redesign. The logs of the failure were not kept, so its cause is not proven |

The last five passed unchanged on d95c81a2, with only each other beside them. `balances` then took 51 s of its 140, and the lag was 1 ledger. So they depend on free cores.
So did the 222 other scripts that ran on that commit, in two groups. Most of `backups/`, `limits/`, `queries/` and `reports/` did not run on it.

`upgrade_matrix.py` found no violation in its 22 cases on 49fe1d88, with nodes of b07d963, 3b8b471, 3652da2 and ad0d03ff, and backups of the last three.

## Triggers that were restored

[The guard of the cold start](cold-start-guard.md) let these scripts have their original faults again, and changed the setup of two others.

| Script | Change |
|---|---|
| `consensus/catalog_between_drain_and_replacement.py` | It no longer adds the new store to `store_names` |
| `consensus/outdated_members_file.py` | The same. If the addition is refused while the only store is dead, that store runs until it is accepted. This weakens the trigger, since that store can then learn of its replacement |
| `consensus/moved_coordinator_address.py` | `moved_coordinator_address_with_unsafe_removal.py` also tries `--unsafe`. At first the script itself always did, which a reviewer found to drop the unforced case |
| `consensus/half_of_the_stores_confirm_old_leader.py` | With `--unsafe` the side must continue. `unsafe_removal_of_paused_half_answers_stale.py` runs that, and is an expected failure |
| `drains/removal_of_replaced_store.py --old-configuration` | It passes, and `consensus/k1_removal_after_restore_lowers_watermark.py` runs that case by default |
| `consensus/half_of_the_stores_confirm_replaced_coordinators.py` | Empty disks and a removal take a majority, which now needs `--unsafe`. The side must still continue |
| `consensus/drained_stores_return.py` | It required a status from one store after the removal of the two others, which may have reported more. It now requires no lower watermark |
