# Starting a chunk before protocol 12

## Problem

Before protocol 12 a merge omits the keys of its shadows, the smaller levels at the ledger that started it. A snapshot
lacks those, and no hash covers the outputs that a state file names. Chunks therefore started only at snapshots that the
node had computed, and half of the public network's ledgers were replayed at one worker's rate.

## Options

| Option | Consequence |
|---|---|
| Take each output from a mirror, and compare with the preceding chunk when stitching | A false output is in stored segments until then, up to 524,288 ledgers of them, and receipts and the stitcher need a new field. Not built |
| Prove the output by the state file after its commit | No merge runs, but that checkpoint may be beyond the tip. Built as the fallback |
| Restart the merge from the state file before it began | Chosen for levels 4 to 10, whose merges begin directly after a checkpoint. It needs nothing from `next`, and only the smaller levels are fetched |

Merges into levels 2 and 3 begin inside a checkpoint, so no state file has their shadows. The first replayed ledger
commits them, and its header proves them before any segment exists. If it fails, the worker loads the snapshot again
with another mirror's `next`. A mirror is blamed only after another version was proven. If all versions fail, the result
is a bad snapshot and not a divergence; the chunk before replays through and reports the divergence if there is one.

A lease carries the anchors of both proving checkpoints for each level, at most 14. With a single trusted hash the
earlier one may not be anchored yet, which is when the fallback is used.

## Measurements

Emulated at 2 ms a ledger, on 65,535 ledgers of the public mix, with one of two mirrors tampering with 10% of its files. One run each:

| Protocols | 1 worker | 4 workers | 16 workers | Mirror bytes over needed, at 16 |
|---|---|---|---|---|
| 2 to 11 | 132.5 s | 34.3 s | 9.7 s | 1.21 |
| 19 | 132.7 s | 34.2 s | 9.6 s | 1.05 |

The bytes needed do not count shadows. Two faults appeared only with real chains. A false `next` that named no bucket made
every mirror's 404 count against it, so such buckets are now fetched as unproven. And inflation leaves new lumens in the fee
pool, so the work estimate put 99% of `public.json` into its first 13%; across an inflation it now uses the density inside
the sampled checkpoints.

## Limits

An archive in which every mirror omits `next`, such as the export of a node with `--engine none`, is still replayed
sequentially before protocol 12.
