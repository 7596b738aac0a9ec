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
