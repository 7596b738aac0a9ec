# Cloning a node, and backups

## Problem

Each further node replayed everything: on `large-state.json` 44.7 s and 924 CPU-seconds, and at the target size 9 TB from the
mirrors. Copying segment files by hand was fast, but the store adopted them after a check of their checksums alone.

## When to prove

| Option | Result |
|---|---|
| Store first, and let the stitcher pass a segment once the receipts link it to a trusted hash | Needs no header walk. Not built: a store reports stitched segments by range only, so one that was away could return with a forged copy that then counts as a replica |
| Compare the content digest when the watermark reaches its ledger | Not built: the watermark must wait for all history, and a mismatch does not say which segment is wrong |
| **Prove before storing** | Chosen. The coordinator sends the anchored hash with each request. It fetches the source's running digests first, 32 bytes a checkpoint, and checks that they yield `--content-digest`. Each then proves one checkpoint, so a forged segment is named and costs one range of replay. The stitcher is unchanged |

If the list of digests is forged too, one digest cannot locate the forgery, and everything is replayed.

Anchors come from the usual header walk. For that a source is also a mirror, asked first for header files and last for others: a
node through `/archive`, a backup through header files beside its segments, which added 1.2% to a small public-mix backup.

A trusted hash may lie inside a segment of the source. Replaying that range would need a snapshot and a mirror, and an unfinished
checkpoint is on no mirror. The copy is cut instead, by dropping table rows.

Replay waits while the clone progresses, and for 10 s of failures.

## Backups

A store that uploads wherever a client says is a write primitive on the query port.

| Option | Result |
|---|---|
| The command relays everything | Safe and needs no configuration, but one process carries all bytes. The fallback |
| Presigned URLs, or a marker file that proves write access | Not built: stores would still contact any bucket, or write as their own user into a client's directory |
| **A list of locations in the stores' configuration** | Chosen; empty by default |

A second backup after 704 more ledgers (public mix, 20 transactions a ledger) wrote 11.27 MB for 10.23 MB of new segments, 1.10
times (measured). The excess is the short segment at the old tip, and header files.

## Speed with the stores proving

This design lasted until 3b8b471. Measured with `scripts/benchmark-clone.sh` on a quiet 32-core EPYC, `large-state.json`, 7.95 GB stored, one store on each side
of one machine. The floor copies every stored file with `fsync` and hashes it.

| Run | Seconds | CPU-seconds |
|---|---|---|
| Replay (one run) | 44.7 | 924 |
| Floor | 3.6, 1.8, 2.1 | 13 to 14 |
| Clone with a content digest | 13.2, 13.5, 13.2 | 176 to 181, and 8 to 9 at the source |
| Clone without one (one run) | 14.3 | 222 |
| Backup, verify, restore (one run each) | 9.7, 10.3, 17.9 | not counted, 133, 177 |

The mirror served 3.1 kB. **The goal of 1.5 times the floor is missed: it is 6.3 times, and 5.2 after the changes below.** The floor hashes compressed bytes. The
network's hashes and the content digest cover the uncompressed ones, and the index is built again from the meta. Even spread over
all 32 cores, the clone's CPU time is 5.6 s.

A profile of a quarter of that chain, on a loaded machine, had 39.6 CPU-seconds: 11.7 to derive small buckets, 10.4 to build the index
(2.8 of it a second decompression), 6.9 in SHA-256.

| Change | Gain |
|---|---|
| Skip the derivation where the content digest proves the meta; without one it stays, since it checks the entries in the meta | 222 to 178 CPU-seconds |
| Index in the pass that checks | 7% by the profile; not timed alone |
| Request the ranges with deep spills first (after the table, on another machine of that kind) | Clone 10.7, 11.0, 11.0 s, which is 5.2 times the floor of 3.7, 1.9, 2.1 s; restore 10.8 s |
| Check only the checksums of objects in a backup (likewise) | Backup 3.0 s |

On `public.json` (10.8 GB stored, in memory), with a load average above 200 that makes the seconds indicative only: replay 1,202
CPU-seconds in 95 s; clone 282 to 297 in 37 to 41 s, and 15 to 16 at the source; floor 44 in 4.1 to 5.7 s; clone without a digest 410;
backup 2.9 s. The mirror served 3.3 kB.

The wrong guess was that the clone would be bound by CPU. It kept 13 of 32 cores busy. The likely cause is the largest
bucket, a single gzip stream that ascending order started last: a backup, which then hashed only the objects, took 9.7 s too.

Not tried: taking the source's index runs, which no hash covers, and objects in independent blocks.

## Fault scenarios

The first link emulation delayed replies after the source had sent them. All requests were then in the proxy's buffers when the
source was killed, and the scenario passed with every ledger cloned. The link now forwards one segment at a time.

## Rows of the file table

Receipts do not cover the file table. A source could drop the bucket rows of a segment's first checkpoint, or change the range of a derived row, and the clone
stitched the segment with the true content digest. The first gave 404 for a referenced bucket. The second made a read blame the disk, and the repair cloned it again.

| Row | What decides it | Rejected alternatives |
|---|---|---|
| Which buckets are new at the first checkpoint | The previous state file, which the segment's start hash proves | The schedule of spills alone: a commit's output may equal an older bucket, so a missing row can be right |
| Derived from meta (kind 6) | The derivation, always | Skipping it under a content digest, as before. The digest proves the meta, not that the meta gives the bucket: at genesis, under shadows and with `trusted_meta` it does not |
| A merge (kind 7) | Its level commits there, and the newest ledger of its input has protocol 12 or later | The segment's own protocol, as before: deep merges with shadows stay pending long after the upgrade. The previous state's `next`: no hash covers it |
| The size of a merge | Nothing, so no reader uses it | |

The newest ledger in the input of the merge that is prepared for level n at ledger P is `P - 1 - 2(2^(2n-1) - 2)/3`. Its header comes from the source and is anchored. Protocols only
rise, so a process keeps two bounds and fetches few header files. The first version had the coordinator wait for those anchors, which deadlocked a restore: with one trusted hash inside
the last checkpoint, only the last segment leads to the other anchors. A lease now returns the hashes that it has proven even if it cannot store anything yet. The second version waited
forever in a repair, because no walk anchors ledgers below the first missing range; the node's own segments now supply those headers.

The same formula says which `next` must be clear. The others stay unproven, and provenance says so. A source that gives another previous state file than the one in its previous segment can
still hide the row of such a pending output. Proving those from the state file at their commit was not built; levels 2 and 3 would need the merge itself.

## Deletions

A store that had lost its identity deleted its found segments up to the reported watermark, which the catalog still had. The audit of every other deletion found four more:

| Deletion | Fault | Now |
|---|---|---|
| A segment that contradicts an anchor or another copy | After the loss of the catalog, one mistyped trusted hash deleted the only copy | It moves to `found/` |
| An object without its segment, after 10 minutes | A segment directory that was away for longer lost its objects | Kept until its ledgers have all replicas |
| A quarantined file whose check says "does not exist" | That was also the error of its absent object | Only if the file itself is absent |
| The second of two files of one range, at a start | Neither had been read | It moves to `quarantine/` or `found/` |

One number in each command, the ledger up to which everything is stitched and fully replicated, replaces the watermark for all of them. Surplus and superseded copies were right:
their replacements were verified when they were written, though not again before the deletion.

## Leases

On separate machines a clone of 100 GB onto 16 four-core stores took 160 s, where the stores can receive the bytes in 46 s. Proving was 39% of their profile and the second replica 32%.

Each aligned range is now a lease of a worker, which uploads to every replica as after a replay. Found segments, and sources that a worker cannot read, pass through a store's internal
port, so there is one path that proves. The planner does not use the scheduler of replay: a clone lease has no start cost, so it needs no cutting or splitting.

| Decision | Reason |
|---|---|
| An object stays in its segment's lease, on a core of its own | Only every fourth commit of a level is stored, and then every shallower level has a first commit, which is not. So without shadows a segment has one large object. Separate leases would have to pin the stores |
| Levels 10 to 6 in turn, stored commits first, and one lease from level 7 on for two cores | The earlier order took multiples of 8,192 from the top, whatever their level. Without the bound, the first worker to connect takes the twelve largest |
| The first leases wait up to 2 s for the source's other stores | The first view had only the configured store, which would have relayed the largest objects |
| An object is spooled, not streamed to the stores | A stream would hold a store's credit at the speed of one inflate. Not measured, and [later reversed](#the-largest-object) |

Measured on the 32-core EPYC with a load average of 100 to 160 from other programs, so seconds are only comparable within a row. One store on each side, in memory, on the first 53,247 ledgers
of `large-state.json` (5.1 GB stored, 8.4M transactions) and the first 323,583 of `public.json` (5.4 GB, 8.0M), with a content digest. The clones alternated, and all digests were equal.

| Chain | Run | Seconds | Core-seconds | Of which workers; store |
|---|---|---|---|---|
| `large-state` | Replay at 3b8b471; now (one run each) | 36.7; 31.1 | 669; 635 | |
| | Clone at 3b8b471 | 10.3, 10.2, 10.0 | 134, 138, 134 | 2; 116 |
| | Clone by workers | 10.0, 10.2, 8.7 | 185, 190, 164 | 140; 19 |
| `public` | Replay at 3b8b471; now | 28.9; 31.4 | 585; 568 | |
| | Clone at 3b8b471 | 8.9, 9.1, 8.7 | 142, 138, 137 | 3; 135 |
| | Clone by workers | 9.8, 9.7, 9.8 | 175, 172, 176 | 144; 20 |

The source used 6 to 9 core-seconds in each. The last column is from one further run. A clone costs 0.26 to 0.30 of its replay on `large-state` and 0.30 to 0.31 on `public`, against a goal of 0.3. On `public`
it is **10% slower** than before on the saturated machine. The derivation of small buckets, which is no longer skipped, is 19% of the profile; the upload's TLS and copies are most of the rest of the increase. A
store needs 3.7 core-seconds a GB instead of 23 to 25.

A second series, with a load average of 40 to 155, shows how little the seconds mean. On `public` the old clone took 6.8, 7.9 and 11.4 s and the new one 8.0, 12.0 and 10.4 s, with 157 to 174
core-seconds against a replay of 499, which is **0.31 to 0.35**. On `large-state` they took 18.3, 16.9 and 17.4 s against 10.9, 16.2 and 10.2 s, with 175 to 196 core-seconds against 629, which is 0.28 to 0.31.

With one worker process, the stores' own proving took 9.0 s and the worker 11.0 s (one run each), about the ratio of their core-seconds. The stores win only where they have more idle cores than the workers,
which also replay. Their path was removed; it is in 3b8b471.

| Step | Effect |
|---|---|
| First version | 182 core-seconds, 50 of them in the kernel. 30 worker processes each took leases for four cores and touched 15 GB |
| A worker's share of the cores, blocks from an arena, index entries that double | 178, of which 39 in the kernel. Within the noise of that machine, and not timed apart |
| One worker process: checks bounded by its heap; then borrowing the memory of replay's arena | From 26 s and 358 core-seconds on `large-state`, in the garbage collector. On `public` 20.0 s, then 11.0 s |

### The source's queries

A four-core source, 32 downloads as fast as they go, and one client that reads ledgers; two runs each on the loaded machine.

| Files are sent | GB/s | p50, ms | p99, ms |
|---|---|---|---|
| Not at all | | 2.0 to 2.4 | 3.8 to 11.4 |
| With `runtime.Gosched` before each block | 2.9, 3.0 | 11.1, 8.6 | 30.6, 25.5 |
| **On half of the cores** | 1.9, 2.0 | 2.6, 2.4 | 8.7, 9.7 |

A write gives up its slot after 1 ms, since it then waits for its client. A fixed rate was rejected on paper: the largest object would get a fair share of it and become the tail. During a real
clone at 0.4 GB/s, whose workers disturbed the client, both gave a p99 of 17 to 20 ms.

### A source that is syncing

The header walk asked the source again and again for every file that it did not have yet, and replay started whenever the clone had caught up. The walk now stops at the source's watermark, or uses the
mirrors, and replay waits while the source's status shows progress. Of a source that has stopped short, only anchored files are requested, which name the halt.

### A source that is cut off

`clone-cut-link.json` first took 57 s and cloned 2,303 ledgers, against 39 s and 4,863 before: each lease waited 10 s at every endpoint for the previous state file. With 4 s for such a file,
one endpoint of each source, and no further candidate after 15 s, it takes 34 s and clones 4,735.

## Meta without a content digest

A clone without `--content-digest` stitched a backup whose fees contradicted the results. Such meta now passes `meta.PartialChecker`: canonical form, the checks against the results, and
each STATE equal to the entry's last value in that range. Stitched ledgers are exempt, since the coordinator refuses other content for them.

| Option | Result |
|---|---|
| Exempt the ranges that the source calls `trusted_meta` | Rejected: the source writes that label. The digest is the operator's way to accept such meta |
| Apply the meta to the bucket list | Not built. It would also prove the entries, which a source can still shift, but it needs snapshots and is the `meta` engine |
| Parse each ledger once instead of twice | No gain above the noise of the loaded machine; dropped. Half of the check is the decoding of transactions |

On 70,000 ledgers of the public mix (280,000 transactions; 8 cores, load average above 100, three alternated runs) such a clone went from 8.3-8.7 to 23.5-25.7 core-seconds. A replay took
20.6 in one run. A clone with a digest does not run the check.

## Pending merges of the previous state file

The check of a segment's first checkpoint counted every `next` of the previous state file as a known bucket, so a source could withhold any row at any protocol. Only merges with shadows
count now. Where there are shadows the first clone can still be deceived, and `verify` finds the missing row. Its repair used to accept the same forgery again; it now reads the stitched state file first.

### Two versions of one state file

A worker has only the source's copy of the previous state file, since leases run in any order. The coordinator now stitches a segment with unproven merges only after one of its stores has compared
the rows of its first checkpoint with the node's own copy. Up to 512 ranges are checked at once, so the watermark does not wait for one round trip a segment.

| Option | Result |
|---|---|
| The lease waits for the previous segment | A serial chain through all history before protocol 12. Not built |
| Prove each pending output from the anchored state file at its commit | Only from level 4, and only if the commit is already anchored. It would also refuse honest state files that came from mirrors, as with `--engine none`. Not built |
| **Compare with the stored state file before stitching** | Chosen: it tests exactly that the bucket is stored, at every level |

One case remained. A source states a false pending merge consistently, and then withholds the next segment. Replay omitted the row of the true output, which no cloned segment had either.
[The fifth check](independent-check.md#the-fifth-check) reproduced and fixed it.

## The largest object

On 16 stores, 97.5% of 100 GB took 31 s and one object of 3 GB took until 62 s. It was fetched and proven, and only then uploaded. The figures below are from 6 cores of a machine with a load average of 30 to 110.
None of these changes was measured on separate machines.

| Change | Reason, and effect |
|---|---|
| Uploads read the spool while it grows, and get the last byte after the proof | A store needs no change: it cannot commit a short body, and it proves an object itself if a later sender resumes the part. The earlier objection, that a stream holds credit, costs 2 MiB of 8 a core |
| An unproven size is sent only if it is at most half of the store's spare space | A store that refuses a size counts as full until that size fits, so a source could have disabled it |
| The inflate splits our own gzip at its flush markers | An object of 1.15 GB took 7.0 to 7.2 s, and then 1.7 to 1.8 s with the same 8 core-seconds (with the pipes); 1.7 and 1.7 s without them. A piece counts only if the inflater's last block ends exactly at its end. A false marker joins two pieces, and any other stream falls back to one core |
| Rejected: append a final block to each piece and require the end of the stream | A crafted block can swallow those bytes, and the serial reader would then see other content |
| The object keeps a core of its own | Without one, the 1.15 GB object of a saturated `sync` was stored after 15.5 to 19 s, against 11 to 16.5 s before these changes. With it, 11 to 13 s: a worker of `sync` gets at most one of the busy cores |
| No pipes between the stages of the check | The wrong guess for that delay was the scheduler's latency at each pipe. Removing them gave 16 and 19 s against 18 and 18.5, which is noise. Kept, since it has two goroutines fewer |
| The fetch runs at most 32 MiB ahead of the fastest upload, and a worker starts with one lease a core, plus one | For the source's worst second, a p99 of 697 ms against 107. The guess is that 528 leases and 88 objects, all starting at once, filled its links. Not measured |

## CPU time on one machine

Whole chains on 6 cores, which both versions saturate, with the source on the same cores. Old and new alternated. The load of the other cores moved single runs by 15%.

| Chain | 3b8b471: seconds; core-seconds | After: seconds; core-seconds |
|---|---|---|
| `large-state` | 35.8, 28.2, 31.4; 184, 146, 164 | 33.6, 29.1, 33.7; 187, 163, 188 |
| `public` | 48.1, 46.5, 40.0; 247, 240, 214 | 50.9, 41.0, 45.5; 279, 228, 254 |

To cancel that drift, two clones of `public` ran at the same time. The core-seconds were **1.16 times** those of 3b8b471 before, and **1.12 times** after (one run each).

| Change | Gain, by the profile of the workers |
|---|---|
| Upload from the spool that received the segment, with only its last pages rewritten | 2% |
| One buffer for the transactions of all ledgers | 2% |

What 3b8b471 did not do is the derivation of small buckets, 17% of a worker's time, and the upload with its TLS, about 7% of all. The rest is common: SHA-256 is 28%, and decompression 11%. A wrong guess was that
keeping a span's blocks made decompression miss the cache: its share against the digest is the same in both versions. Not built: SHA-256 of 16 ledgers at once, for an estimated 10%, which needs assembly.

## Timeouts of a source, and a backup without a manifest

A worker that has never reached a source has a store try for 12 s more before the range is replayed or halts. A following clone asks its sources before it reports a halt, and waits up to 10 s for their answer.
After a `Retry-After`, the process that received it requests no more segments from that source until then, and the source counts as failing meanwhile. The 503 of a source node itself delays no request for a segment.
The repair of a lost segment uses the node's own digests in place of `--content-digest`.

Without a valid `backup.json`, a directory gets its new manifest only once the run has reached the end of the last segment. In S3 the run first writes one that names the adjacent segments from ledger 1.

## Format 3, and the flush of the index

On 32 quiet cores a clone of `public.json` took 13.1 s and 305 core-seconds, against 9.3 s and 242 for ad0d03ff, and used 23 cores. `verify --backup` took 8.0 s and 218.
The figures below are from 12 cores of a shared machine with a load average of 20 to 60: that scenario with another seed, 16M transactions, one store on each side, in memory.

There the clone keeps 11 cores busy, so the idle cores did not reproduce. But its store merged about 500 MB of index runs into files, one flush at a time, at about 36 MB/s. That is 14 s,
where 32 cores could deliver the runs in a projected 9.5. Each flush then takes more runs than the last, until those in memory reach 256 MiB and every upload waits for a flush of several seconds.

Up to four flushes now run at once, on disjoint runs. To emulate 32 cores, each merge of a test build slept until it had taken 32/12 of its time. Old and new alternated, and all content digests were equal.

| Run | One flush: seconds; core-seconds | Four flushes: seconds; core-seconds |
|---|---|---|
| Clone, emulated | 40.7, 28.3, 33.1; 331, 277, 279 | 24.6, 24.6, 24.2; 276, 273, 270 |
| Uploads that waited for a flush in it | 36 in each run, which is every lease | None |
| Restore, emulated, one run | 35.4; 287 | 23.1; 268 |
| Clone, measured without the emulation | 26.3, 26.0, 25.6; 295, 293, 288 | 28.3, 25.8, 25.4; 318, 289, 286 |

So the change gains nothing on 12 cores, and no CPU time. The runs with 331 and 318 core-seconds probably met more load. The emulation does not show the gain on 32 real cores, which is projected at 13 s to about 10.

The merges of files still run one for each tier, and no upload waits for them. A store that receives runs faster than 36 MB/s for long now accumulates files of 32 MiB, and its lookups probe more runs until
those merges catch up. That was not measured. A higher memory limit was rejected on paper, since it only delays the wait. Splitting one merge by key range would serve every tier, and was not built.

**The CPU time remains about 1.4 times that of `verify --backup`**, which took 193 core-seconds on these cores. No single cause was found. The first 20 s of a restore's workers had this profile:

| Work | Share | In `verify` too |
|---|---|---|
| Decoding ledgers | 28% | Yes |
| The index's keys, with the walk of the meta that the derivation shares | 21% | Only the walk |
| The running digest | 15% | Yes |
| The check of each block's directory and filters | 9% | Yes |
| Netting and checking buckets, and the other files | 12% | Yes |
| Sorting and encoding the index run | 5% | No |
| Fetching segments, and proving pending merges | 2% | In part |

In a clone the store adds about 9% of the whole, and the coordinator 1.5%. Wrong guesses were garbage collection, which was too small to be listed, re-encoding, of which there is none, and the start and the tail,
at about 0.5 s each. The meta is still walked twice, by the block's check and by the index. One walk would save at most the 9% of that check, and was not tried.

### The concurrent flushes on 32 cores

`public.json` with seed 61403, on tmpfs, three runs alternating with ad0d03ff (measured). With the flushes, at 5bea5c3d, a clone took 11.9 s (11.7-13.3) against the release's 10.5 (9.4-11.1), or 1.13 times, and kept 28 cores busy.
Before them, on another machine, it took 1.41 times the release's time and kept 23 busy:

| Command | Seconds: ad0d03ff | bf92d7a1 | Core-seconds: ad0d03ff | bf92d7a1 |
|---|---|---|---|---|
| A replay from a directory, for comparison | 27.8 (25.9-29.7) | 27.7 (27.6-28.1) | 838 (792-892) | 841 (836-853) |
| Clone | 9.3 (9.1-10.0) | **13.1** (13.1-14.4) | 242 (241-265) | **305** (303-335) |
| Restore | 9.0 (8.2-10.8) | **13.0** (12.2-13.5) | 238 (233-282) | **299** (294-326) |
| `backup` | 1.5 (1.5-1.7) | 1.1 (1.1-1.2) | | |
| `verify --backup` | 8.5 (8.4-9.1) | 8.0 (7.8-8.7) | 199 (198-212) | 218 (211-236) |
