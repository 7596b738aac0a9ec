# Checks of the fixes of lost data and wrong answers

Models acting as independent testers tried c11488c6 once more, and then the fixes that followed it. Each find has a script in `testdata/bugs` and, once fixed, an entry in [`bugs/`](bugs).
All counts are measured, on one busy machine.

## The release

Three testers took the core, the clients and the operator's tools, and found 23 further bugs. The worst were a watermark that fell to 0, a drain that released the last intact copies, and a history that omitted a transfer during an upgrade.

| What held | Count |
|---|---|
| Recorded loads with faults, three with 10 stores and additions, two with `--engine none`, three with power loss on ext4 | 85,848 replies, 255 faults |
| Power losses during upgrades from four releases | 174 in 30 upgrades |
| Clones and restores under kills, pauses and emptied disks | 30 runs, 270 faults |
| Rotations of certificates, tokens and secrets under load | No wrong answer in 5 rotations |

They also settled suspicions of earlier entries:

| Suspicion | Verdict |
|---|---|
| A false pending merge survives in replayed state files, or behind a range that was cloned again | Both reproduced, and fixed |
| Separate runs of `upgrade` adopt another chain | Reproduced, and fixed |
| A lake halts a clone whose source is down; alternating sources block a repair; a page beside a gap is 503 | Each reproduced, and fixed |
| `scan` accepts a false shallow merge | Reproduced at level 2 for 6 of 9 outputs. Only replay gives the shadows, so it is open |
| A CSV statement over HTTP/1.0 ends in a broken connection | Not reproduced in 474 statements |
| Dropped reconciliation events at protocol 23 | Not run: no chain has that defect |

No run had an enforced limit on memory. The processes only read one, and their resident memory was sampled.

## The fixes

Every tester of a fix found a way around it, or a regression.

| Changes | Finds | What held |
|---|---|---|
| Stores, repairs, exports and commands | 5, of which 3 regressions | 42 rolling restarts on 6 layouts; 27 repairs; 49,524 replies under 66 faults; about 750 faults of object storage |
| The prover and the index | 4, of which 1 regression | 23,375 replies through upgrades, power losses and foreign segments, on up to 11 stores |
| The cold start | 9, of which 4 regressions | About 26,600 watermarks under 175 random steps |
| The end of history, streams and deposits | 4, of which 1 regression | 37,269 requests under 32 faults; 36,834 records through 1,250 cuts with both SDKs |
| Clones with a content digest, state files, sponsors and the execution of early ledgers | 1, a regression | 43 clones and restores; 56,739 operations of Horizon; about 21,600 replies under 79 faults during an upgrade |

Each also read the existing tests that those changes had edited. Those that had become weaker were made strict again, except two: the test of an absent file in `objectstore` uses a certificate bundle in place of
Google's credentials, and the block cache no longer has the method that one test covered.

The last tester also read the changes to the checker and the simulator. One is looser: the simulated operator gives `--unsafe` whenever the 503 asks for it, so a needless demand for it fails no run.
`drained_stores_return.py` is as strict on the watermark, but must now lower `replicas` before the node has a status. That is a loss of availability.

That tester also saw one upgrade give no reply for 40 s. It was a `sync` of 3652da2 with three stores, killed during the sync and again 0.1 s into its restart. The logs are lost, and 239 similar attempts passed, so the cause is unknown.

No tester has tried the fixes of the last finds: the target of a recovery with several endpoints, commands while the watermark is withheld, a frozen endpoint under a new leader, and the meta of a clone source.

Another model read `TestFollowingNodeNeedsItsLeaderToEndHistory`. It no longer requires an answer while the leader is paused, since [that answer was the bug](end-of-history.md#limits). Its check of the condition after 6 s had been lost, and is restored.

Two scripts are not in the repository, because their fixtures have 7 MB. They showed histories that omitted a row during the rebuild of the index, which Go tests now cover.

## Every script

All 403 scripts ran once on 33b82d4d, 20 at a time beside the gate. 354 of the 355 for fixed bugs passed.

| Script | Result |
|---|---|
| `limits/public_mix_exceeds_worker_budget.py` | Failed with 130 MiB of 128, in 2 of 551 samples, at a load of about 60. A second run had 112 MiB, and c11488c6 beside it 122. The cause was not searched for |
| `consensus/resignation_starves_reachable_coordinator.py`, open | Its setup timed out, since a new node now waits for all its coordinators. It now starts them all and restarts one, and shows its bug again. Another model found it as strict |
| `mainjob/slow_store_link_delays_sync.py`, open | Did not show its bug, because the load had slowed its control fivefold. It does on a quiet machine |

## Upgrades

`upgrade_matrix.py` passed its 22 cases on 33b82d4d, with nodes of b07d963, 3652da2, ad0d03ff and c11488c6, and backups of the last three. Those of ad0d03ff also passed with `--kill`.

## What the fixes cost a sync

`sim run --scenario scenarios/mainnet.json --stores 3 --no-data-check --clean-run=false --follow-ledgers 1` ran three times with each build, alternately, on a quiet machine of 32 cores.
Cells are the median and range. All six runs gave one content digest.

| Measured | c11488c6 | 08049c14 |
|---|---|---|
| Seconds to synced | 46.0 (43.1 to 48.5) | 45.7 (44.8 to 46.2) |
| CPU seconds | 1,286 (1,162 to 1,377) | 1,255 (1,209 to 1,282) |
| Those of the stores | 115 (100 to 124) | 120 (118 to 121) |
| Index, MiB | 1,025 (988 to 1,027) | 1,023 (1,021 to 1,027) |
| Segments, MiB | 12,580 | 12,581 |

No difference exceeds the range of the release. The benchmark of building an index run alone is 15 to 23% slower.
