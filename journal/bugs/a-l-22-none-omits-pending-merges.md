# `--engine none` served state files without their pending merges before protocol 12

## Found by

A model acting as an independent tester.

## Symptom

Such a state file was served with 200, as immutable, although its `next` fields differed from the archive's.

## Cause

That engine computes no merges, and clears the mirrors' claims because no hash covers them.

## Fix

`/archive/` refuses the file with `invalid_argument`, like any other query that the engine cannot answer. The protocol of the oldest pending merge's input decides, so stored segments need no change.
A client that does not use pending merges states that in a request header. The mirror pool, clones and `export` do; [`export` applies the rule itself](a-l-22-export-omits-pending-merges.md).
The root state file was first refused too, which stopped clients that read only headers and transactions. It was then exempt, which restored the wrong answer for that file. It is refused again,
since a wrong answer is worse than none. `meta/engine_none_refuses_root_state.py` runs unchanged as an expected failure.

No reply satisfies both. The merges of the last checkpoint are committed by later ledgers, so if the highest trusted hash is at that checkpoint, no hash that the node has covers them. Only execution or meta gives them.

| Way to serve the true file | Why not |
|---|---|
| Copy a mirror's `next` | One forged mirror would make the node serve a wrong file |
| Prove it by the commit, as a clone does | Levels 1 to 3 need the bucket of the next ledger's own changes, which no archive has and only meta gives |
| Recompute the merges | Their shadows are buckets from between checkpoints |
| Omit `next` or the levels from the root file | It still differs from the archive's, and a client may take an absent field for an empty one |
| Execute the ledgers | That is `--engine replay` |

## Test

`TestStateFileIsExactOrRefusedWithoutAnEngine`. `meta/none_omits_pending_merges.py` now accepts the refusal. For that engine on the public genesis,
`TestRealArchivesSyncAndAreServedBack` requires the refusal, and then compares and scans the archive through a proxy that adds the header.

## Cost

Other archive clients, and earlier releases, need such a proxy to read those files from that engine. A plain request may read one earlier header.
