# The fault campaign

## Problem

The five promises must hold under overlapping faults, and a handful of written scenarios passed from the first day.
Three things were added: 41 named scenarios (`scenarios/faults/`), random ones (`sim campaign --seeds`), and a reading of
the coordinator against the [invariants](../docs/architecture.md#invariants), with tests that drive a real coordinator from fake stores and workers.

## Design of the campaign

| Question | Options | Choice |
|---|---|---|
| How does a fault hit a sync that takes two seconds? | A long chain costs cores. An emulated replay time costs none | Emulated: 5 to 10 s of replay on 2,500 to 6,000 ledgers. It leaves out faults during large merges and long snapshot loads |
| How does it hit a stage that lasts milliseconds? | Failure points in the product; polling for temporary files; holding bytes in the partition proxies | The proxies. The product has no test hooks, and the stage lasts until the fault has fired |
| Which faults may overlap? | Any, with a model of the expected outcome; or only those within the documented limits | Within the limits: disks are lost on the coordinators or on the stores. The mixed cases are named scenarios and coordinator tests |
| Does a fault that hits the synced node count as fired? | Fail the run; or mark it | Marked `late` and counted. Failing would make a scenario's result depend on the speed of the machine |
| Are the recovery targets pass conditions? | | No. They are reported, because the runs shared a machine with load averages of 50 to 370 |

## Defects of the system

| Found by | Defect | Fix | Regression test |
|---|---|---|---|
| Reading | **Backward watermark.** An old catalog took new members from a store's record only if that had a higher epoch. Stores that joined within the catalog's epoch were ignored, and the one known store reported its old watermark | Members are also taken at an equal epoch | `TestOldCatalogLearnsTheStoresThatJoinedInItsEpoch` |
| Reading | **Backward watermark.** After 5 s, an old catalog counted a wiped store toward its majority | After a cold start, the stores with records must intersect every majority, up to the store timeout | `TestOldCatalogAndAWipedStoreWaitForTheLateStore` |
| Reading | **Wrong meta was possible.** A flipped bit in the index of an open bucket file hid an entry and exposed an older version. If the transaction overwrites what differs, no header hash changes. The hidden entry was reproduced, wrong meta was not | A parity bit in each tag and filter word. A lookup beside a damaged one searches the records. Rereading the index for each segment was rejected: it is 16 bytes an entry | `TestFlippedIndexBitOfAnOpenFileNeverHidesAnEntry` |
| Reading | After a failover with one store down, short segments below the watermark lacked a replica but were not copied, so the tip stalled until the store timeout | Segments up to the watermark need only be readable | `TestFailoverWithAStoreDownContinuesAfterShortSegments` |
| `old-disk-two-coordinators` | Two old directories outvoted the current member. Their leader panicked ("need non-empty snapshot") when that member answered with a higher index | A starting member discards a log that ends below a peer's applied index. A resumed member takes a snapshot | `TestTwoOldDirectoriesDoNotOutvoteTheCurrentOne`, `TestDivergedMemberRejoins` |
| Seed 27 | **Permanent outage**, after two old directories and then the loss of the leader. From the logs: a raft leader could not commit with its only follower, and the third member waited for it to step down. The deadlock rule excluded both of them | A leader that cannot commit counts as none, only running members have a rank, and a diverged voter rejoins | `TestDivergedMemberRejoins` covers the last; seed 27 the rest |
| Seed 115 | Caused by the snapshot above: etcd compacted entries before raft counted them as applied, and the campaign of a lone voter ended the process | No forced snapshot when re-forming, and 30 ms between a replay and that campaign. This narrows a race inside etcd and does not close it | None but the seed |
| Seed 177 | **Permanent crash loop.** The only voter was wiped while the others were joining it. A learner then re-formed the catalog, and raft panicked with "removed all voters" at each restart. `--reform` on a learner did the same | A learner re-forms from an empty directory, and the catalog is rebuilt from the stores | `TestLearnerCanReform` |
| Reading | The new divergence timeout counted a pause of the process | A gap between two samples counts as at most 250 ms | `TestPauseDoesNotExpireAStopwatch` |
| Seeds 21, 37, 119, 148 | An unanchored header walk that began on a fork held the fork's links against correct mirrors | Only an anchored walk blames a mirror | `TestMirrorScenarios` |
| A one-way partition of the leader | Failover took 3.9 s in three of six runs. A session that timed out went back to the same leader, because another caller had stored an equal address under a different pointer | One pointer for each address: 2.4 to 2.9 s in six runs. Then a silent session also looks for a successor after 0.6 s | `TestFailureOfOneCallerClearsTheLeaderThatAnotherFound`, `TestSilentSessionMovesToAnotherLeader` |
| `deleted-segment` | A segment deleted while its store was stopped was repaired without an error | The leader compares a new inventory with the last one, and with the catalog | `TestWipedOnlyStoreIsRepairedBelowAnUnchangedWatermark`, `TestSegmentDeletedWhileEverythingIsStoppedIsBlamedOnTheDisk` |
| Reading | The scrubs of the index and the bucket cache had no rate limit | All three share one | None |
| Reports | `segments_redone` missed a segment whose first checkpoint was unfinished | It counts | None |

The five coordinator tests, the bucket test, `TestDivergedMemberRejoins` and `TestLearnerCanReform` were run without their fixes, and failed.
The cost of the parity bits is below the noise of the machine: `BenchmarkGet`, alternated three times, gave 757 to 1,734 ns
before and 799 to 1,345 ns after (measured).

## Defects of the harness

| Found by | Defect | Fix |
|---|---|---|
| Seeds 5, 35, 36, 44, 52, 59 | A fault of the follower was drawn for engine `none`, which has no follow lease | Not drawn. This changed the scenarios of the live seeds with that engine |
| `flipped-segment`, `deleted-index` | The run ended after the first of two stores was blamed, or without waiting for the scrub, and the final `verify` found the rest | It waits for every target |
| Seed 117 | The hold of the `commit` stage outlasted the stores' sessions | A report is held for at most 1 s |
| A failover of 5.7 s | Each new connection made the proxies scan `/proc/net/tcp` under one lock, which could delay healthy processes. This was the first guess for the slow failovers; runs of 3.9 s remained after it | One socket is looked up by netlink |
| Reassignment in 0.06 s | Too good: the scheduler waits 300 ms for a reconnection. The figure was the time to the disconnection | It ends when other leases cover the range |

## Results

All runs had emulated replay time (but for `small.json`), their data on a tmpfs, and 6 runs at once under `nice`, on a 32-core
machine that other work kept at load averages of 50 to 370. The first one had 20 at once and no `nice`.

| Commit | Scenarios | Result |
|---|---|---|
| The first with `sim campaign` | 41 named, seeds 1 to 60 | 88 of 101 passed |
| After the first fixes | Seeds from 60, stopped after 123 runs | Seeds 115, 117, 119 and 148 failed |
| `f724f75` | 41 named, `small.json`, seeds 27, 115, 117, 119, 148, 175, 176, 178 | All passed |
| `a1085aa` | Seeds from 175, stopped after 33 runs | Seed 177 failed |
| `ef19740` | Seeds from 1, stopped after 124 runs for the fix of seed 177 | No failure |
| **`aef800e`** | **Seeds 1 to 200** | **200 passed**: 809 process faults, of which 93 were late; 142 segments redone; 0 of 1,231 data queries failed while one store was down |

The named scenarios were not run again after `f724f75`. Seeds 115 and 177 depend on timing, so one pass of each proves little;
177 has a deterministic test.

Recovery times of the 200 runs, in seconds, for faults of one process that the report does not mark as overlapped:

| | Target | Count | Median | Maximum |
|---|---|---|---|---|
| Reassignment after a kill | 2 | 15 | 0.37 | 1.40 |
| After an empty or old disk | 2 | 20 | 0.75 and 0.85 | 3.97 |
| After a pause | 10 | 7 | 5.23 | 10.66 |
| After a partition | 10 | 13 | 3.72 | 21.76 |
| Failover after a kill | 3 | 29 | 0.93 | 5.36 |
| After an empty or old disk | 3 | 25 | 0.51 and 0.83 | 12.16 |
| After a pause | 3 | 11 | 2.07 | 2.14 |
| After a partition | 3 | 12 | 1.44 | 3.89 |

Ten of these 132 missed their target: seeds 27, 140, 176 and 185 a reassignment, and seeds 45, 55, 60, 126, 156 and 186 a
failover. In each, a fault of a coordinator fired within 1.5 s before, or during the recovery; the mark misses a fault that
has just ended, and a short one's successor. They were not diagnosed further. The likely cause of the slow failovers is a
member that had not yet been promoted again, with the 8 s deadlock timeout in seed 45.

In the named scenarios at `f724f75`, the 13 failovers of the leader scenarios took 0.98 to 2.50 s. `kill-worker`, with the
corrected measurement, gave reassignments of 0.48, 1.27 and 1.41 s, and 5 segments redone for 3 kills.

Not measured: the replay rate during a failover. Seed 27 went from 17% to 100% across 8 s without a coordinator quorum.

## A blame that named another file

`flipped-segment` failed once in CI at 6a1e573: the final `verify` found a damaged segment. The scenario flips a bit in two
segments of one store. The store reported the second, and the harness took that report as the blame for both, so it began
its final check before the scrub, which runs every 20 s, had reached the first. The system had served no wrong byte, and
`verify` discarded the segment. The harness now requires the blame to name the flipped file. The scenario, its seed and its
timeouts are unchanged.
A second reader judged the correction at least as strict. Two flips of one file on one store still share one report.

Seeds 1 to 200, `flipped-segment` and `flipped-only-segment` were then run on the source of da4bc71, 22 at a time. All 202
passed, with 812 process faults (78 of them late) and 139 segments redone. None of 1,308 data queries failed while one store was down.

## The missed recovery targets

The seeds with misses were run again, and their fault times compared.

| Miss | Cause | Change |
|---|---|---|
| Reassignments of 10.8 and 11.5 s (seeds 185 and 176) | The measurement. The worker returned before its lease expired, and the end of that lease was taken for a reassignment. A later fault had also cut off the only store or coordinator, but did not mark a fault that had ended as overlapped | Neither counts now |
| Failovers of 3.6 to 16.7 s | A second coordinator fault within 0.3 s of the recovery from the first, so that two of three members were away or rejoining. Inferred from the times: each lasted the second fault's duration plus 0.5 to 3.6 s, or plus the 8 s deadlock timeout after an old disk | None. A shorter deadlock timeout would re-form a catalog that is only slow |

Seeds 1 to 200 then passed on ae97a2e, 14 at a time on 18 cores at load averages above 100: 809 process faults (79 late), no
miss among 41 reassignments, and 7 among 77 failovers. The late faults remain: they hit a node that follows the tip, and
holding the sync back for them would change every seed's timing. On 14fbc8c, seeds 201 to 300 and the 44 named scenarios passed too,
with one miss: a failover of 10.3 s after a second old disk.

## Tests that failed by chance

| Failure | Cause | Fix |
|---|---|---|
| `TestAccess`: a reset instead of the 413 | net/http delays its close only when it sees the body limit, which the metrics wrapper of the response hid, and then only by 500 ms. A close with unread input resets the connection | Draining in the handler would miss 405, 401 and oversized headers. The query and admin ports now end their output and discard up to 64 MiB for 10 s. All four cases of the new test failed before. Uploads were drained already |
| `reset_large_bucket` did not fire | The test needed a chunk to start after ledger 2,815. A new cost model cut its chain in two, at 2,047 | The chain has 3 transactions a ledger instead of 2. It is cut in three again, and each snapshot from 2,047 on qualifies |

Beside a mirror that only fails transiently, a halt settles late: with a timeout of 10 s the state was `halted` at 10 s and
settled at 26 to 29 s. A speculative copy of the stalled lease, and a chunk whose snapshot needs the bad header file, each
wait a whole timeout. Those leases are now cancelled; see [hung-leases.md](hung-leases.md).

## Slow failovers, from the logs

The 80 seeds up to 300 with three coordinators and at least two coordinator faults were run with debug logs, 7 at a time on 6 to 8
cores. A slow failover was counted again from the last return of a coordinator or store. All runs passed (measured, emulated replay time).

| | Failovers | Over 3 s | Median from the last return | Still over 3 s |
|---|---|---|---|---|
| Before | 183 | 53 | 0.9 s | Two faults of seed 190, 9.3 s |
| After | 185 | 61 | 0.9 s | Seed 114, 5.9 s |

| Cause | Seeds read | Avoidable |
|---|---|---|
| Two members were away | 35, 143, 164, 235 | No |
| The leader was killed 0.3 s after its election, before the restarted member was promoted | 55 | Only by trusting a restarted directory, which cannot be told from an old one |
| A majority of the stores was away | 38 | No |
| A cold start waited 5 s for a missing store | 114, 132 | Not safely. That store may hold the newest watermark |
| Two voters and a learner, and one voter returned with an old disk. The other waited out the 8 s deadlock timeout | 190 | **Yes** |

In the last case no election can succeed: an empty member's ID never votes again, and a learner cannot campaign. The last voter
now re-forms after 450 ms, as it already did beside two empty members. It needs an answer from every peer, and an applied index that none
exceeds. It takes the same action as after the timeout, with the same cold start, so the stores remain the backstop. The earlier
conclusion that only a shorter timeout could help was wrong. At an equal index the voter also precedes a learner, which would have
re-formed from an empty directory.

The new test took at most 2.6 s in 60 runs, set-up included. Without the fix it has no leader within a minute, because its learner
does not run the timeout. The window is narrow, so the second campaign does not show the gain by itself. The first version of
the test stopped the learner, which was then discarded as behind, and passed without the fix.

Seen and left: when two learners ask for promotion at once, one request can wait out its 800 ms, probably because raft drops the second change.
A join whose leader loses its quorum waits 6.6 s for the member list, which delays the member's exit but no election.

Seeds 1 to 300, `small.json` and the 44 named scenarios then passed on d300f42, 8 at a time on 6 cores: 1,338 process faults (123 late) and
7 misses among 129 failovers. The worst, 14.8 s in seed 177, had 6.8 s left after the last return. That run kept no logs, so seeds 177 and 126
were repeated. With 18 runs on 8 cores, a re-formation began within 1.4 s of the return in the three logs read, but its restart and the join took
3 to 5 s, as did the first start. With 3 runs at a time, no slow failover of 8 runs ended more than 1.4 s after the last return.

The median reassignment after a kill was 1.25 s in that campaign, against 0.5 s before. The 52 seeds with such a fault were run once on each
version: 0.50 s before the changes and 0.45 s after, with a maximum of 1.35 s in both. So the median varies between campaigns, probably with whether a worker is idle.

On 2 cores, `go test ./...` passed five times in 4.8 to 5.5 minutes with a warm build cache, once with the reference data, and `demo` three times in 28 s.

## Format 2 and the public mix

Odd seeds now use the public mix at protocols 1 to 19. All runs had emulated replay time and their data on a disk, on 32 cores that other
work kept at load averages of 100 to 590.

| Commit | Scenarios | At once | Result |
|---|---|---|---|
| `63d68b2` | Seeds 1 to 100, 49 named, `small.json`, `public-small.json` | 9 | 148 of 151; seeds 31, 79 and 95 failed |
| `32233dd`, before their fixes | Seeds 101 to 300 | 9 | 200 passed |
| `72046b4` | Seeds 301 to 480 | 10 | 178 of 180; seeds 373 and 384 failed |
| `1bbdca2`, with every fix | Seeds 1 to 300, 373 and 384, 50 named, both small scenarios | 16 | 354 passed; 1,372 process faults (100 late) |
| **`919f0ef`** | **Seeds 1 to 300, 50 named, both small scenarios** | 18 | **352 passed**; 1,361 process faults (99 late), 282 segments redone |

| Seeds | Symptom | Cause | Fix and test |
|---|---|---|---|
| 31, 79 | **Both replicas of an intact segment were discarded**, and it was replayed without end | The writer proved the snap of level 2 as a merge of five spans, and the reader netted its 32 ledgers at once. Before protocol 11 a creation is a live entry, so a removal in a later span leaves a tombstone, which the reader lost. It needs a chain so idle that no shadow hides a key | The reader nets span by span, so segments that were already written are readable. `TestEveryBucketOfASparseChainBeforeProtocol12IsReadable` |
| 95 | **Wrong state files were served**, and a correct mirror was blamed | Before protocol 12 a state file names the outputs of pending merges, which a header proves only at their commit. A flipped bit in a mapped input changed one, and the lease ended before the commit | The inputs and shadows are checked against their checksums, once for each published merge. `TestDamagedFileNeverChangesAPublishedPendingMerge` |
| 384 | A halt settled at 55% of the work, so later faults did not fire | The only store returned with an old disk. The finished leases' ranges were held for 2 s for its reports, and held ranges did not count as work | They count. `TestHaltDoesNotSettleWhileUploadsAreUnreported` |
| 373 | A deleted segment was never blamed | The balancer counted the short segments at the tip, which are all on the same stores, so it moved full ones. The store then deleted the missing file without an error, before the scrub reached it | The balancer counts full segments, and the deletion blames the disk. `TestShortSegmentsAtTheTipCauseNoMoves`, `TestDeletionOfAMissingFileBlamesTheDisk` |

Each test failed without its fix. Seeds 31 and 79 depend only on the chain. The other three depend on timing: their causes were inferred from the logs
and the code, and reproduced by the tests, so a later pass of the seed proves little.

`verify` would not have found the first defect, because it checks a derivation with the writer's code. Only reading every archive file back did.

Two earlier failures did not recur, and their logs were not kept. Seed 41 blamed a mirror for a bucket's 404 before `e40e5b2`, which fixed that for buckets that a
false pending merge names. In seed 117 a worker fault missed its `commit` stage at a load of 177; with engine `none` every chunk can end between two statuses.

Three data queries of about 8,400 failed while one store was down, in seeds 79, 250 and 267. In each run a second store was killed within 2.3 s, and the count
includes a query that is in flight then. That is the likely cause; the histories of passed runs are not kept.

At `919f0ef` the median failover was 1.1 to 2.2 s by action. The worst single-coordinator fault took 15.9 s, in seed 177, as before: a third coordinator fault within 4 s.

Seed 132 is weaker than before. It has a halt, a cold start and a lost store, and the node now withholds its status until that store is heard or drained. Since `95822f4` the store returns after 20 s.

## Slow failovers and a port in use

Seeds 41 and 117 passed once more, with seeds 1 to 20, eight seeds that had slow failovers, and 35 named scenarios with a coordinator or store fault. Their earlier failures stay unexplained beyond the above.

Seed 55 has a slow failover in every run: 6.3 to 6.6 s in five, and 8.0 s in another. Its second kill fires with the first status of the new leader, 0.1 to 0.2 s after that has begun, and lasts 5 s.
The first victim has restarted by then but not caught up, so it may not vote, and there is no quorum until the second returns. Letting it vote with its old directory would end the outage, but
invariant 4 forbids that, so nothing was changed. The extra 1.5 s of the slowest run was not explained. Seed 132's 20 s are the absence of its store after a cold start.

The longer raft heartbeat did not slow a single failover. In three concurrent pairs of runs, nine kills took 0.82 to 1.36 s before and 0.73 to 1.42 s after, and nine pauses 2.11 to 2.31 s and 2.11 to 2.41 s.

A store's admin port was once in use at its start. The kernel gave none of 500 reserved ports to 15,000 sockets that asked for a free one, on loopback or a wildcard address. So the other socket probably named the
port: a restarted node's saved etcd port, or a test that closes a listener and binds its port later. That was not confirmed, and nothing was changed.

`TestVoterReformsAtOnceIfTheOnlyOtherVoterIsEmpty` required a leader within the deadlock timeout, which load could exceed. It now sets that timeout beyond its own, so only the immediate rule can pass it.

## The upgrade from b07d963

The released binary wrote three-store nodes of 39,999 ledgers, and `919f0ef` opened them. The eight cases cover `sync` and separate processes with the
configuration of its `init`, the engines `replay` and `none`, and a stop when synced or in mid-sync (by SIGTERM or SIGKILL). Each ended with the released
binary's digest and passed `verify`. The synced ones had no reachable mirror, and answered about 430 requests as before, at once and after the conversion.
At `72046b4`, so did a chain with bucket objects, `testnet-protocol-22` and `pubnet-genesis`.

| Defect | Fix |
|---|---|
| Format 1 has no stored settings, so a first leader with a lower `replicas` would delete copies | The leader takes the highest number of copies that a quarter of the stitched segments have, if that is higher. Raising every node to 2 was rejected: it doubles the disk use of a node that chose 1 |
| The Kubernetes network policy admits only named ports, and the workers' new port had none | The manifests name it. They were not run in a cluster |

## Deep levels at the stores, and data lakes

All runs had emulated replay time, on 14 cores of a loaded machine, 10 to 18 at once. Odd seeds use the public mix. The data was on a tmpfs, except for seeds 301 to 400.

| Commit | Scenarios | Result |
|---|---|---|
| `2400804` | Seeds 1 to 100, and 117 | 101 passed |
| `3eac377` | Seeds 101 to 200 | 100 passed |
| `e236156` | Seeds 201 to 300 | 100 passed |
| `7c4377c` | The 59 named scenarios; seeds 301 to 400 | 159 passed |
| `ef80332` | Seeds 401 to 520 | 117 passed; seeds 409, 457 and 477 halted and did not end |
| `bac66c7` | Those three, and the 13 `lookup-*` and `clone-*` scenarios | 16 passed |
| `2bc4ab8` | The 145 seeds up to 300 with a remote level | 145 passed |
| `97d87f1` | 149 other seeds up to 520 with a remote level or a lake, and the 13 scenarios | 162 passed |

| Found by | Cause | Fix and test |
|---|---|---|
| `lookup-flipped-cache`, with an unexpected fallback | A shallow follower loads the whole state at the next change of the deep levels, as designed, and was counted in `whole_snapshot_fallbacks_total`. That would also have satisfied the scenarios that require a fallback | It is logged and not counted. The scenario is the test |
| Seeds 409, 457, 477 | The harness. Execution was made to fail at a live ledger. The lake ended with the generated chain, and the endpoint keeps 256 ledgers, so no source had the meta, and the halt was right | The lake grows with the network. A longer window was rejected: it would supply every ledger and hide the lakes' faults. `TestMirrorServesLiveLedgersFromItsLake` |
| The same | The retries of the halt counted as progress, so the stall timeout never expired | They do not count. `TestRetriesOfASettledHaltAreNoActivity` |
| Reading | A store that kept a damaged bucket failed only the final `verify`, which is skipped once a store is lost | It is a violation of its own. `TestFlippedBucketIsListedUntilItsStoreDiscardsIt` |
| Seed 457, by that new check | A bucket of 16 bytes gets one flip, most likely in its file's footer, which the store does not read again. The damaged file was not kept, so that is inferred | The first byte is damaged too. `TestFlipsAlwaysChangeTheContentOfASmallBucket` |

The three seeds depend on timing, so their later passes prove little. Seeds 41 and 117 did not fail again.

Seen in passing runs, and left:

- Seed 79 again had a failed data query while one store was down. In one of six repetitions it was sent 9 ms before the second store's kill and failed after it, which confirms the earlier guess for that seed.
- Seed 218 has a fallback in every run. A chunk starts before the header walk has anchored an older checkpoint that its deep levels need, and loads a whole snapshot. Seeds 66 and 357 had fallbacks that were not examined.
- Seed 131 takes 45 to 96 s. A deep bucket has no good copy, so one follower replays through every snapshot that lists it.

## The release check

Seeds 1 to 300, of which 150 use the public mix, and the 59 named scenarios ran on `3124961`, 18 at a time on 18 cores of a loaded machine, with emulated replay time and data on a tmpfs.
**358 of 359 passed**, with 1,402 process faults (114 late) and 255 segments redone. None of 2,129 data queries failed while one store was down.
Every reassignment met its target. The median failover was 0.9 to 2.1 s by action. The maxima after a kill, an empty disk and an old disk were 5.8, 4.3 and 8.9 s, above the 3 s target, and were not examined.

Seed 200 failed because status never blamed a store's disk for its flipped bucket cache. The check was wrong: the next fault paused that store permanently 0.1 s after the flip.
The store's log has the error in the millisecond in which it was resumed for the shutdown. The seed passes if a lookup reads the cache between the two faults. Of the 300 seeds, only 154 has the same pair.

| Option | Verdict |
|---|---|
| Draw no flip beside a permanent fault, or delay that fault until the blame | Rejected: either changes the seed's workload or timing |
| **Expect no report of a damaged cache from a store that is paused or partitioned permanently within one scrub interval** | Chosen. A store that returns, or had the time to scrub, must still report. `TestBlameIsRequiredUnlessTheStoreIsLostBeforeItsScrub` |

Seeds 154 and 200, the five `flipped` scenarios and `lost-processes` then passed. The two faults of seed 200 were 1.7 s apart in that run, so its pass proves little.

Seeds 41 and 117 passed in both campaigns. Their earlier failures have no logs, so these causes are inferred from the scenarios and the code:

- Seed 41 has a forked mirror from 25% of the chain, and protocol 12 from 55%. A state file of the fork between them names pending merges whose buckets no correct mirror has. That is the case that `e40e5b2` fixed.
- Seed 117 has engine `none` and a worker fault at the `commit` stage. The harness fires that only on a status in which a running chunk has an unreported upload, and it withholds the stores' reports but not the worker.
  If every chunk ends between two statuses, the fault cannot fire. This race of the harness remains. It fails a run, and cannot hide a violation.

A reading of the core slots (`0fbc6bc`) and the batched lookups (`3021b18`) found no deadlock and no wrong answer. Two delays are possible, neither of them measured:

- The transfer of a whole bucket has the priority of a lookup, and keeps its slot while it writes every 10 ms. With one such transfer for each core, lookups wait for a transfer's end.
- While work of a higher priority fills every slot, a stream advances by one block each 200 ms. For the serial gzip writer that is 160 KiB/s, even if an upload is waiting for the object.
