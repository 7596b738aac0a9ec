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

Only one replica fetches and proves a segment, and the others copy from it. Replay waits while the clone progresses, and for 10 s of failures.

## Backups

A store that uploads wherever a client says is a write primitive on the query port.

| Option | Result |
|---|---|
| The command relays everything | Safe and needs no configuration, but one process carries all bytes. The fallback |
| Presigned URLs, or a marker file that proves write access | Not built: stores would still contact any bucket, or write as their own user into a client's directory |
| **A list of locations in the stores' configuration** | Chosen; empty by default |

A second backup after 704 more ledgers (public mix, 20 transactions a ledger) wrote 11.27 MB for 10.23 MB of new segments, 1.10
times (measured). The excess is the short segment at the old tip, and header files.

## Speed

Measured with `scripts/benchmark-clone.sh` on a quiet 32-core EPYC, `large-state.json`, 7.95 GB stored, one store on each side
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
