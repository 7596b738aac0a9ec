# State files, and the store beside the one consensus

## Problem

A store guessed which node its directory belonged to, from an HMAC in up to three admission files, digest samples and a leader's verdict. Its
`identity.json` had no checksum: one flipped bit in the passphrase made every intact segment "another chain's", and they all moved to `foreign/`.
Its watermark replies needed a coordinator.

## Decisions

**The directory names its node twice.** `identity.json` and each slot of `record` hold `node_id`, the role and the chain. Either restores the other.

| Option for a damaged `identity.json` | Verdict |
|---|---|
| Always refuse | Safe, but one bit stops a store until an operator comes |
| Restore it from the configuration | The directory may be another node's |
| Restore it from `record`, and refuse only if both are lost | Chosen |

The checksum covers the raw bytes, not the decoded fields. With decoded fields, a later version with another field would look damaged and be "repaired".
A wrong checksum also makes the version meaningless, so a flip of `3` to `7` is damage and not an unknown version.

**Marks are final.** The first plan queued a leader's marks in memory until a record of its epoch covered them, since a store now hears the watermark from raft
and the marks from a session. The leader's two steps (commit `Stitched`, mark, commit `Watermark`) made that unnecessary, and `RevokeMarksAbove` went too.

**A restarted store removes no segment until it has heard a committed record.** The stored epoch may be uncommitted, and too high, so it cannot fence. Gating every
command would keep a store that reaches the leader but no voter from taking uploads. Only `Delete`, `SetAside` and `Foreign` lose data, so only they wait.

**Readiness still asks the leader.** With the pushed condition, status could say `synced` a moment before `/readyz` does. Everything else uses `Member.Read`. The
condition outlasts its session by 3 s, the time of a failover. After that a following node says that it may be behind.

**`received` is synced, and has each ID twice.** The simulator found acknowledged segments in `found/` after a power loss, in 5 of 85 runs: the entry was not synced.
The test that damages each byte found the same after one flipped bit. The log's sync runs beside that of the segment, and uploads share it. Measured with
`BenchmarkUpload`, alternately, on a machine with a load of 200 to 300, in segments a second:

| Workload | Before | After |
|---|---|---|
| One uploader | 210, 377, 333 | 256, 398, 296 |
| 32 uploaders | 2,050, 1,365, 1,322 | 1,963, 1,595, 1,590 |

The difference is within the noise. A disk that serializes its syncs would pay one more for each group.

**`digests` and `stitched` stay.** The receipts file could replace them only in part. It has no receipt of a short segment, it arrives in another session that the
watermark does not wait for, and a start would read 80 to 240 MB for 48M ledgers, where it reads about 31 MB now (projected).

## Migration

One list of steps, in `internal/migration`. The order matters: with the record replaced first, an earlier release would read an unknown payload as an empty record and start.

| Option for a directory without a node ID | Verdict |
|---|---|
| Adopt the configured ID at the start | A wrong `--data` gives another node's directory away for good |
| Derive the ID from the chain | Two nodes of one chain get one ID |
| Adopt only in `upgrade` and `sync` | Chosen. The generated ID ends with four bytes of the first checkpoint's digest, so that a later `upgrade` on another machine can compare |

No earlier coordinator reads a format version. Renaming `etcd/` would let it start with an empty catalog. Each writes `peer.key` first, so a directory of that name stops all four.

`protocol.FormatVersion` stays 2, because it is in every backup's manifest, and backups have not changed.

The first version replaced both files, and so did not start on a full disk, where the release did. It now overwrites them. If the disk refuses that too,
a store whose directory has a node ID opens from the converted state in memory, and each write retries the migration: a cold start needs every store. An adoption cannot be
deferred, since the next start would not know of it, so a directory from before ad0d03ff waits for space there.

The first version also merged the only store of a forked node with the catalog of another, since neither had an ID and their digests agreed up to the catalog's
watermark. The release refused that by member addresses, and so does the migration now. Two runs of `upgrade` on two machines cannot see it, and rely on the operator's statement.

The drain command of b07d963 timed out in all four attempts under `sync`, and the store stayed, so that release's fixture has no drain.

## Deleted tests

| Test | Its fault is now injected by |
|---|---|
| `TestOnlyAnAdmittedDirectoryIsServedWithoutALeader` | `TestUnusableDirectoriesAreRefusedUntouched`, `TestDirectoryOfAnEarlierNodeWithTheSameNodeIDIsRefused`, `TestRestartedStoreServesDataButNoWatermarkWithoutAQuorum` |
| `statefile/admission_test.go`, `TestWatermarkIsNotWrittenToAnUnadmittedDirectory` | `TestDirectoryOfAnotherOwnerIsRefused`, and the first two above |
| `TestForeignDirectoriesAreRefusedUntouched` | `TestUnusableDirectoriesAreRefusedUntouched`, `TestSegmentsOfAnotherChainAreRefusedWithoutARecord` |
| `TestFailedWritesOfTheAdmissionAreRetried` | `TestNewStoreRetriesItsIdentityWithinOneSession` |
| `TestBlockedAdmissionDirectoryDoesNotBlockTheDataDisk` | None: there is no second volume. `TestBlockedSyncFailsUploadsAndNamesTheDisk` blocks the only one |
| `TestDirectoryIsUpgradedOnlyAfterItsAdmission` | `TestDirectoryOfAnotherNodeIsNeverMigrated` |
| `TestFullDiskDefersTheUpgradeOfTheIdentity` | `TestStoreIsMigratedOnAFullDisk`, `TestUnwritableStoreWithANodeIDOpensAndIsMigratedLater` |
| `TestRecordFencesEpochsAndKeepsTheWatermark` | `TestStoreObeysNoSupersededLeader`. Package consensus refuses a lower watermark |
| `TestReopenedFileHasAcceptedNoRecord` | `TestStoreWithAnyDiskGivesNoStaleAnswer` |
| `TestInventoryTellsCopiedFilesFromUploads` | `TestOnlyTheOwnLogProvesTheOriginOfASegment`, `TestUnstitchedSegmentsOfEachReleaseCountAsReceived` |
| `TestRefusalAsADuplicateIsNoAdmission`, `TestStoreServesAgainWhenADisputeEnds` | Admissions and disputes are gone. Duplicate names and stores of another node are faults of package consensus |
| `TestConfirmCommandsDoNotWaitForTheSender` | None: the session is gone |

`TestStoreLearnsTheReportedLedgerFromAPeer` no longer has a peer "of another leadership", since a committed ledger is final under every leader. It checks instead that a
saved, uncommitted watermark is not served.

The store's tests run in `testing/synctest` bubbles, except one whose readers never wait. They use the default disk, locate and stall timeouts again, and the three with large objects are
parallel. `TestRetryOfAnObjectSucceedsBeforeTheStoreHasReadTheBrokenUpload` restores the lost case of a resumed upload.

## An upload beside the deletion of an equal segment

Two followers upload the same short segment. If the first copy was deleted while the second was being synced, the deletion dropped their common ID from
the received set, and the second was reported as a file of unknown origin. Status then blamed a healthy disk. The simulator's `lost-member` seed 87 showed it
in 14 of 120 runs. The first guess, marks lost in a power cut, was wrong. An upload now adds its ID again when it is published, and 240 of 240 runs passed (measured).
