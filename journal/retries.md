# Copies and retries at full size

## Copies

A copy counted as ended after 5 s. A store queues what it is sent, so each slow copy was followed by 32 more, and nothing cancelled them.

| Option | Verdict |
|---|---|
| A longer timeout, or one that follows the segment's size | Rejected: the rate is unknown, and a failure would wait as long |
| The leader sends the whole set that a store should copy, and the store retries | Rejected: 32 copies that always fail would hold every slot |
| The store reports each end, and the leader cancels | Chosen. A failed copy keeps its slot for 1 s, which bounds the rate, and its segment waits 1 to 60 s, which lets others pass |

Copies that have not begun end with the session. Running ones go on, so that a failover does not discard gigabytes.

Measured on `full-length.json` (48M ledgers, 187,500 segments of 93 KB, three stores, two replicas, tmpfs, 8 cores of a machine at a load average of 40 to 90), one run each.
One store was killed, with `--store-timeout 10s`. In the first rows, a proxy limited each store's output to 200 KB/s, so that 32 copies take as long as a few of 160 MB at 100 MB/s.

| | 3b8b471 | Now |
|---|---|---|
| Copies queued at the two other stores after 20; 60; 120 s | 190; 519; 992 | 64; 64; 64 |
| Segments copied in those 120 s | 536 | 452 |
| Still queued 5 s after the store had returned | 1,134 | 0 |
| Without the proxy, and with the store's disk deleted: from the kill to all replicas | Not run | Within 63 s, with 125,000 copies for 125,000 lost replicas, 11.6 GB |

The proxy limits the bytes of both versions alike, and the difference in the second row was not examined. After the last run `verify` found all 375,000 copies intact, and the content
digest was unchanged. A first attempt at 50 KB/s completed no copy: a TLS record took longer than the stall timeout.

A range that cannot be copied now, as while its store is only absent, is no longer examined at each step, and the count of missing replicas is kept up to date instead of being recomputed for each status.

## Replays

With lost segments and mirrors that had only headers, two workers sent 22,000 requests in 20 s. The lost range had no snapshot, so its chunk started earlier and failed inside a committed
segment. The scheduler took that for a failure that another worker had passed, and dropped it.

The same question for every other retry found three more. Leases in a minute, in the scheduler's simulated tests:

| Case | Before | Limit of the test | Mechanism |
|---|---|---|---|
| Failure in a committed segment | 306 | 60 | It blocks the next range that is needed, if that range's own snapshot has failed |
| Failure below the end of short segments | 301 | 14 | It blocks their range. If they cover all of it, the block only delays the retry and is no halt |
| 1,000 blocked ranges | 11,863 | 260 | The lowest is tried every 5 s, the others in turn at 4 a second. The end of one block makes all due |
| No header file, with one or few trusted hashes | 19,200 | 450 | The same queue for anchored files. Walks without an anchor back off while none finds a file |
| A segment that is deleted as wrong again and again | No delay | 12 in 5 minutes | A backoff from 1 to 60 s |

A process whose session ends at once, such as a store whose name is in use, reconnected 40 times a second. It now backs off to two.

An exponential backoff for each blocked range was rejected: the rate still grows with their number, and a repaired mirror would be noticed only after minutes. Finding the blocks
still costs one lease for each range, at full speed, since later chunks must finish.

The state of a blocked repair stays `repairing`, because ledgers below the watermark are unavailable. `halt` names the file, and is settled when nothing else can run.

## Copies to a full disk

The leader backs off for each segment, and a store with thousands of missing segments always has 32 that are due. The store was meant to end that by reporting a full disk, but it
accepted files again after 0.5 s if the free space looked sufficient:

| Cause | Change |
|---|---|
| Concurrent files that each fit filled the disk together, with the index's reserve | Each reserves what it has yet to write |
| An object of unknown size failed, and was remembered as needing 0 bytes | Its reservation grows as it is written, and is what must be free |
| A quota, a lack of inodes or a read-only disk, which the free space does not show | A failed write delays all copies of that store, by 1 to 60 s |

A backoff for each store at the leader was built first and dropped: it cannot tell the cause, and 300 segments with a failing source then held every slot.

Measured once each with real processes: `public-small` in segments of 64 ledgers, two stores, one on a tmpfs with 40 inodes. Failed copies in 40 s fell from 1,120 to 96. With more inodes the sync ended after 30 and 26 s.
The first two rows are shown only by tests.

The first 14,591 ledgers of `large-state` with `remote_level = 6` have an object of 100 MB. With two of four stores on disks of 95 MiB, the sync took 17.4 s before and 18.2 s now, with one digest and no failed copy.
