# Large state: merge outputs and snapshots

Figures are measured unless labelled otherwise. The machines are virtual, their traffic runs through tunnels on their own cores, and a
page that the guest has not used recently costs far more than on real hardware. Equal runs differ by up to a quarter.

## Merge outputs in memory

Every merge output above 4 MiB was a file. Most are superseded within seconds, but with 30 workers the dirty pages passed the kernel's threshold.

| Option | Verdict |
|---|---|
| `memfd` or a directory in `/dev/shm` | Not built. It is outside the stated budget, and a directory survives a crash |
| The Go heap | Not built. The collector would double it |
| **One mapped arena inside the budget, with files beyond it** | Built: three quarters of the budget above 512 MiB |

A quarter of `large-state.json` (17,500 ledgers, 6 million accounts), 8 workers on a quiet 8-core machine, in rotation:

| Version | Seconds | MiB written |
|---|---|---|
| b07d963 | 33.3, 26.2, 23.4 | 9,734, 8,981, 9,593 |
| Format 2, no arena (budget 512 MiB) | 26.8, 21.4, 24.6 | 7,196, 6,827, 6,854 |
| Arena of 291 MiB | 26.9, 21.9, 25.0 | 4,609, 4,566, 4,772 |
| Arena of 1,152 MiB | 28.0, 24.8, 26.8 | 2,864, 2,869, 3,478 |

Wrong guess: that the arena would also save time. Its first touches are 7.5% of all CPU time, while the page cache recycles the pages of deleted
files among all workers. Where the disk keeps up, as here, the large arena costs 9% for 56% fewer writes. It stays, because at full size the disk is the limit.

Also changed, and not timed alone: a superseded download is removed like a merge output, a download is written while its next block is inflated,
and only the index of a file that another process holds is verified again. The entry cache is 1/32 of the heap's budget, and the bucket cache a quarter of the free disk.

## Moving snapshots to 175 workers

`dense.json`, 175 one-core workers, 16 four-core stores, 4 mirrors. All finished runs gave the digest `4ed200e6`.

| Distribution | Seconds to synced | Half of the workers loaded after |
|---|---|---|
| b07d963: relays between stores | 40.9; with 500 queries a second 35.1, 33.6, 33.1 | 18 to 19 s |
| A binary tree of workers for each bucket (bdeed97) | Over 43 | 26 s |
| The same, decoding only complete files, one at a time | Over 35, at 95% | 22 s |
| Eight chains of workers, with that decoding | Over 35, at 99% | 18 s |
| **Pieces of 8 MiB from whichever source is free** | 34.2; with queries 40.6, 41.2, 36.8 | 18 to 19 s |

- A tree runs at the rate of its slowest ancestor: leaves were 60% idle and received 5 MB/s, although the stores had every bucket after 8 s.
- The first assignment of pieces was first come, first served, from a random holder. In the unit test's emulation it took 22 s for 5 s of transfer.
  Serving the newest piece first, from the holder with the fewest, took 10 s.
- **Passing buckets is no faster than the relays on this chain, and the runs with queries were slower.** A worker with a late snapshot spends 10 to 14 s of its core in the
  kernel, against 8 to 10 s before, because it now also sends, and keeps a compressed copy. The long runs ended with one worker that compressed and sent a stored bucket of 200 MB twice.
- It was kept for what it takes off the stores: their sending no longer grows with the number of workers, which is what allows every worker a first chunk. With fewer stores or a larger state the relays
  are the limit. That advantage is projected; no run compared the two there.
- The goal of 15 s is missed. On these machines a late worker needs about 20 s of CPU time for its snapshot and one segment.
- Query p99 was 491, 956 and 548 ms against 1,009, 856 and 817, and the median 12 to 17 ms against 27 to 29. The client shared a machine with a mirror. Yielding in bulk reads came
  after the first of these runs and shows no gain.

### Fetching only the named entries: not built

It was built later; see [Deep levels at the stores](deep-levels.md).

The figures here are projected from the rates above. A chunk of `public-cluster.json` names some 700,000 entries, about 120 MB against a snapshot of up to 2.7 GB. But:

| Obstacle | Size |
|---|---|
| A store must fetch, verify and index a bucket before it answers | The largest took its store 70 s |
| Most lookups end in the one deepest bucket | 120 million lookups and 10 GB of replies from one store, so it would need replicas as well |
| A chunk that commits a merge needs both inputs whole | Level 7 in half of the chunks, level 8 in an eighth |
| Owners of crossed offers and sponsors are not named by a transaction | One round trip each |

For the same reason replay does not start while deep buckets arrive: the first CreateAccount must find its key absent from every bucket. Only transactions are fetched meanwhile.

## public-cluster.json

120 million transactions in 16 shards of 6.1 GB, 6 mirrors with faults, a live network, 16 four-core stores, 500 queries a second. One run for each row.
Every run stored 171.2 GB. The digests cannot be compared, because each run ends at a later ledger of the live network.

| Code | Workers | Seconds to synced | Predicted | GB from mirrors | Query p99, ms |
|---|---|---|---|---|---|
| c2b7529 | 175 | 249 | 79.2 | 51.6 | 108 |
| 919f0ef | 175 | 176.5 | 79.2 | 50.2 | 119 |
| 919f0ef | 175, repeated | 187.8 | 79.2 | 50.6 | Not recorded |
| 919f0ef | 175, of which 9 were killed after 90 s | 181.0 | 93.9 | 50.8 | 147 |
| 919f0ef | 100 | 208.3 | 111.3 | 46.5 | Not recorded |

Two changes lie between those commits. They were not timed separately.

- **Lookups without read-ahead.** The state exceeds a worker's memory, and each page fault of a lookup read 8 MB. One worker read 45 GB from its disk; afterwards it read 5.8 GB.
- **Deep spills in the scheduler's estimate.** The last 30 s of the first run were one chunk that merged a deep level.

The largest remaining term is the snapshot: half of the 175 workers were still loading after 62 s, and the last tenth of the chain took 43 s.
About 5% of the queries were answered with `unavailable`; the cause was not examined.

**The checker gave no verdict on the stored data.** `sim check --recorded-only` first exhausted its ephemeral ports at 53% (fixed in 86f6875). It then reached 95%,
grew to 14.8 GiB on a machine with 16 GiB, and wrote no report. The query histories of the two 919f0ef runs with a p99 had no violations.

A quarter of `standard.json` on a quiet 8-core machine, alternating, took 16.6, 14.8 and 15.4 s at b07d963 and 15.3, 16.3 and 15.3 s afterwards, with 0.55 times the writes. The goal of 0.8 times is missed there.

## A large commit at the tip

Merges run in the background and a short segment stores no merged bucket, so the guess was that a commit costs nothing. But the ledger that commits a merge also
released the bucket that it replaces, and waited for `munmap` and the deletion of the file. Files of 64 MiB or more are now closed in the background.

| Measured on 3 cores of a machine with a load above 100, alternating | Before | After |
|---|---|---|
| `large-state` at a ledger every 200 ms: from the close of ledger 57,344, which commits 1.15 GB over 0.82 GB, until `/v1/ledgers` has it | 503, 517 ms | 107, 334 ms |
| The same runs: median and p99 of 350 ledgers, through the upload of that bucket | 131 and 368; 138 and 371 ms | 128 and 323; 123 and 334 ms |
| `AddBatch` alone, for a commit of 3.17 GB over as much, on tmpfs | 1.43, 1.00, 1.56 s | 47, 56, 49 µs |

### On a whole node

`large-commit.json` was sized for over 2 GB at ledger 24,576. Wrong guess: that bucket ends at ledger 10,923, not 14,000, and has 1.83 GB. The same chain's live ledger 98,304 commits
2.61 GB, so the network was run up to there. It resumes from its last published checkpoint.

```sh
ledgersync sim generate --scenario scenarios/large-commit.json --output chain
ledgersync sim network --data chain --close-interval 1ms      # until checkpoint 98,047; then sync a node to it
ledgersync sim network --data chain --close-interval 250ms --listen 127.0.0.1:8100 &
ledgersync sync --data node --workers 2 --mirror http://127.0.0.1:8100/archive --network http://127.0.0.1:8100
```

From the close of a ledger until `/v1/ledgers` has it. All processes on 5 cores of a loaded machine, on tmpfs, one run each.

| Commit | The follower reached the tip | The commit's ledger | The end of its checkpoint; of its segment | All ledgers after the follower's start |
|---|---|---|---|---|
| 1.83 GB | 49 s earlier | 67 ms | 61; 65 ms | 450: median 31, p99 417, at most 916 ms |
| 1.83 GB | 3 s earlier | 597 ms | 80 ms; not run | |
| 2.61 GB | 45 s earlier | **50 ms** | 50; 44 ms | 502: median 29, p99 141, at most 974 ms |
| 2.61 GB | 2 s earlier | **2,691 ms** | Not run | 8 ledgers took over 1 s |

The maximum of the first row follows a pause of the simulated network, which stops for 8 to 11 s to publish the bucket. That pause also covers much of the follower's own compression.

The last row is a miss, and stays. The merge takes about 6 s after a load of 15 s, and only a node's first follower is exposed, since a later one has another beside it.

| Option for the last row | Verdict |
|---|---|
| Compute only the hash first, and look entries up in the inputs meanwhile | Not built. SHA-256 of 2.6 GB alone takes over 1 s, so it only narrows the interval |
| Count the merge as part of the load | Not built. More ledgers would be late, under another name |
| Report the ledger before its state hash is computed | Rejected: it breaks promise 2 |

Two other waits were read from the code, and are shown only by tests:

- The short segment that ends a checkpoint stored a new bucket of level 10 or of the hot archive. It now leaves them to derivation, like every other merge. Uploading the bucket during
  the 63 ledgers after its commit would have needed no new rows, but would still depend on its size.
- The writer of the full segment compressed the bucket before it took the next ledger. The ledgers behind it have a budget of 1/32 of the heap, which is a few large ones, and then the follower stopped.
  Objects are now written beside it.
