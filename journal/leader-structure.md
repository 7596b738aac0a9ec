# Splitting the leader

`coordinator.leader` had 63 methods in 16 files, and any of them could change any field. Its state now belongs to parts: `recovery.Machine`
(watermark, membership), `prefix` (stitching, copies), `storeSet` and `workerSet` (sessions), `networkMonitor` and `passphraseFinder` (own goroutine and mutex),
`catalogWriter`, `condition`, `progressMeter` and `problemLog`. `leader.step` passes data between them. One mutex still guards the parts without their own:
a step must see one state. A mutex for each was not built.

| Package, without tests | Lines before | After | Numeric constants before | After |
|---|---|---|---|---|
| `coordinator` | 2,690 | 4,092 | 43 | 51 |
| `coordinator/recovery` | | 523 | | 0 |
| `coordinator/catalog` | 1,492 | 1,406 | 24 | 24 |
| `coordinator/inventory` | 523 | 631 | 4 | 6 |

The leader has 40 methods in 10 files, 8 of them for cloning. The constants were not halved. The same change added durable settings, readiness, the genesis
search, the limit, store moves, meta sources and cloning, and their constants outnumber those that went. No constant decides a watermark any more.

## Replacing a store that is away

A fixed minute began to copy terabytes for a reboot. The default wait is now the time that the copy would take at 100 MB/s, from 1 minute to 1 hour, so waiting at most
doubles the time with one replica less. An added store takes segments from the fullest holders, 8 at a time and only while the node has no other work. Segments are
picked with a stride over all history, because the coordinator knows counts and not sizes, and late segments are larger.

## From files to packages

The parts above were only files. They embedded one `hub`, which had the mutex, the record, the identity and the settings, and any part could
reach any field of another. By 75c13432 the package had 58 files again.

| Option | Outcome |
|---|---|
| Join small files until 20 remain | Rejected. The count falls, and no boundary appears |
| A goroutine and a lock for each part | Rejected, as before. A step must see one state, and messages between parts would change the order of events |
| Move `hub` to a package that the others import | Rejected. It is the same shared state under another name |
| Packages without a lock, which the leader calls under its own | Chosen |

The sets of stores and workers get the record and the settings as values (`SetRecord`, `Distribute`). They record errors and statistics through
`session.Outputs`. The handshakes, which read the identity, and the loops that take the lock moved to the leader. An import rule keeps `sync`,
sockets, disks and `consensus` out of the parts.

The move was made by a throwaway program on `go/types`, which exported a name only if another package used it. Every test kept its name.

| Measured with `go/ast`, without tests | 75c13432 | After |
|---|---|---|
| Files in `coordinator` | 58 | 21 |
| Lines in `coordinator` | 7,863 | 2,850 |
| Methods of `leader` | 94 | 102 |
| Subpackages with product code | 6 | 20 |
| Lines with the subpackages | 15,323 | 16,717 |
| Logical operators | 1,036 | 917 |
| The same for each 1,000 lines | 67.6 | 54.9 |
| Expressions with four or more terms | 63 | 0 |
| `if` statements that start with an assignment to an existing variable, or with a call | 57 | 0 |
| Parallel assignments | 121 | 14 |
| Duration constants | 71 | 72 |
| Of those, literals | 8 | 8 |

What did not improve:

- **The density of operators is still five times raft's 11**, and over a third of its fall comes from the added lines. Naming a term keeps its
  operator. Writing each two-term guard as two `if` statements would lower the figure without helping a reader, so it was not done.
- **`leader` has more methods**, because the handshakes and the hub's methods are now its own. It still embeds `server`.
- **`prefix.Prefix` exports its table, stitcher, anchors and clone planner**, and both sets change them. Forwarding methods would hide that
  without ending it.
- **The timers were already derived**, apart from eight. Seven are policy and should not follow the heartbeat: `publish_grace`, the two bounds of
  `store_timeout`, the longest delay of a resignation, and three spans of status. The eighth limits the rate of disk writes. The new constant
  replaces three literal seconds in the scheduler's backoffs by four heartbeats.
- **Two pieces for the data of earlier releases stay**, because both need running stores and so cannot be part of `migration`. The leader counts
  the copies of a format 1 node, whose record has no `replicas`. And `prefix/row_checks.go` checks segments whose pending merges an earlier release
  cloned without a proof.

Renamed: `scheduler.Block` is `BlockedRange`, and `hold` is `rangeReservation`. A coordinator that does not lead is a standby, since a follower
is a worker. The two meanings of "confirmation" and of "admission" had already gone with the stores' read quorum and the directories' HMAC.
