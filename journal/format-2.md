# Format 2: store what cannot be derived

## Problem

On the shape of `large-state.json`, 2.4 GB of transactions became 20.4 GB of segments: 14.8 GB of buckets, 4.5 GB of ledgers with
meta and 1.1 GB of index runs, which the merged index files held a second time. A segment embedded its buckets and reached 603 MB,
so a large merge held up the ledger that published it.

## What makes a local decision possible

A worker sees only its own segment, yet it must decide that a bucket can be left out forever. Two facts make that safe.

1. From protocol 12, every new bucket of levels 3 to 9 is the merge of two or three buckets of the *previous checkpoint's state*. That
   is a property of the schedule, not of the meta. The row needs only the level, and inputs always have a lower checkpoint, so a
   derivation terminates and a repair never depends on the range that it repairs.
2. The `curr` and `snap` of level 2 at consecutive checkpoints cover every ledger exactly once. If the writer derives them from the meta
   and compares the hash, it has checked all meta on which any deeper bucket depends. On a mismatch it stores the bucket.

Genesis, trusted meta, the settings that meta omits from protocol 20 and any defect of an engine therefore need no rule of their own.

## Options

| Option | Result |
|---|---|
| Derive any bucket from the meta of its whole range | Not built. Level 7 would read 32,768 ledgers, and nothing at write time would show that the result is right |
| Trust `Method` and skip the writer's own derivation | Would save 8% of the workers' CPU (profile of a quarter of large-state). Rejected: a wrong guess loses a bucket for good, and only a request shows it |
| Store snaps from level 4 | Projected from the sizes by level: 1.5 GB more, which misses 0.45 |
| **Store snaps from level 5** | Chosen. A derivation reads at most 1,536 ledgers or three stored buckets |
| Let the first `snap` of level 2 use the previous segment's ledgers | Not built. A chunk's first segment lacks them, so bytes would depend on the chunk boundary. Storing it costs an eighth of level 2 |
| Build the index run on the store | Each replica would repeat 7% of the workers' CPU on the machines that limit a cluster. The worker sends the run before the segment, and the store builds it only for copies and rebuilds |
| Objects as MinLZ, gzip on request | Not built. Gzip of 1.8 GB on one core would delay `/archive/` by 13 s (projected from 141 MB/s), or lose `Content-Length` and ranges |
| **Objects as gzip, on all cores above 256 MiB** | Chosen. Smaller files keep the bytes of the first release. Larger ones have the same content in other deflate blocks, in the generator too |
| Prove an uploaded object by its hash | Inflating is serial, about 5 s for the largest object, at the end of the sync. Workers' objects get page checksums like segments; clones and resumed transfers are hashed |

At the tip a short segment marks even a future `snap` as derived, and the full segment is written on another goroutine. Level 10, merges with
shadows and ranges without proven meta still put their object in front of the checkpoint's last ledger.

## Measurements

Measured on an idle 32-core machine: `large-state.json` by `sync` from a local directory with 30 workers of 2 GiB and one store, three alternating
runs of b07d963 and 4e9122d. All six gave one content digest. The later commit also has the workers' changes, which keep merges in memory.

| Quantity | b07d963 | 4e9122d | Ratio of medians | Goal |
|---|---|---|---|---|
| Stored GB: segments, objects, index | 20.5, 0, 0.96 | 4.83, 3.12, 1.14 (1.69 once, measured directly after the sync) | 0.42 | 0.45 |
| GB written by the store | 22.3 (22.1-22.8) | 9.7 (9.6-9.9) | 0.44 | |
| GB written by all, less cancelled writes | 58.3 (57.1-60.9) | 26.4 (26.2-26.6) | 0.45 | 0.4, missed |
| Time to synced, s | 54.3 (42.1-60.6) | 31.6 (29.0-34.6) | 0.58 | 0.4, missed |
| Core-seconds of workers; of the store | 722; 54 | 652; 32 | | |
| First byte of a derived bucket of 92 MB, s | 0.002 | 1.75 (1.75-1.96) | | 2 |
| `export`, s | 16.3 (16.1-16.7) | 27.6 (26.1-28.0) | 1.69 | 1.3, missed |
| `verify`, s | 9.5 (9.2-9.7) | 7.6 (7.5-7.7) | 0.80 | 1.3 |
| Peak memory of the store after an export, GB | 3.3 | 10.3 | | |

The sync's 690 core-seconds need 21.5 s on 32 cores, which is already 0.4 of the old time. An export costs the store 430 core-seconds instead of
220, for deriving, and for compressing the large buckets that used to be stored as gzip. With the client's 250 that is 21 s at best, or 1.3 times.

Each step by itself, on a quarter of that chain and a loaded machine, so bytes are exact and times are not:

| Step | Gain |
|---|---|
| Derived buckets, objects and one index | 4,325 to 1,831 MiB stored; the store's writes from 4.5 to 1.9 GB, and its CPU from 12 to 7.4 s. The workers' CPU rose from 163 to 181 s, with other changes |
| Stream the gzip of a proven bucket of 64 to 256 MiB | Before it, the first byte of 98 MB took 2.9 to 4.0 s on the loaded machine. There is no idle run without it |
| Full segments on their own goroutine | One run with 150 ms closes: at a commit into level 5 the ledger was queryable after 0.81 s, and its checkpoint after 0.22 s (median 0.18 s). A 2 GB bucket was not run |

Converting a format 1 store of 4.1 GiB took 13 s on 8 cores while it served, and left the same sizes as a new sync. Before it served, it spent 1.5 s rebuilding the index of its 69 segments.

Not built: a fast path for the size of an account entry. It is 16% of a derivation, or about 2% of a worker's CPU.

## Wrong guesses and failures

- The writer proved a `snap` of level 2 by merging five spans, but the reader netted its 32 ledgers at once. I took the two for equal. Below protocol 11 they are
  not: an entry that one span creates and another removes leaves a tombstone. Stores then called intact segments damaged, and replay repeated them forever.
  The fault campaign found it on sparse chains; in the denser test chain, shadows made such buckets stored. Both sides now work span by span.
- A sender that restarted at offset 0 truncated the part that an earlier transfer had left, so the next attempt lost it too. The part is now never truncated.
- A retry directly after a broken connection found the old handler still holding the part, and started again. The store now waits up to 1 s for it.
- The first conversion skipped a segment that did not fit beside the others, so a nearly full disk converted one batch per pass. It now waits for them.
- Reusing the memory of decompressed blocks and of the change map was expected to halve a derivation. It cut allocation by 4.6 times and the
  time by about 15%, within the noise of a loaded machine (`BenchmarkDerive`, three alternating runs: bucket 23 to 33 ms before, 19 to 28 ms after).
