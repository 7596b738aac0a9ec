# A clone served forged state files

## Found by

A model acting as an independent tester.

## Symptom

Two outputs of pending merges were swapped in a state file of a backup at protocol 10. The clone, with the true `--content-digest` and a good mirror, served that file under `/archive/`.

## Cause

Neither a header nor the content digest covers `next` of a state file. The clone took it from the source and only labelled the range. An omitted passphrase was accepted too.

## Fix

`clonesource/merges.go` proves each pending merge by the ledger that commits it, and requires that exactly the merges with shadows are named.

| Levels | Proof |
|---|---|
| 4 to 10 | The level's `curr` in the anchored state file of the checkpoint of the commit |
| 1 to 3 | They are replaced before the next state file, which is why an earlier attempt stopped here. But the ledger after the checkpoint commits all three, so its bucket list follows from the state file's hashes and the bucket of that ledger's own changes. That bucket comes from its meta, which needs no proof, since the result must be the anchored header's hash |

The state file before a segment, which decides the rows that it needs, gets the same proof. A range with a merge that commits after the last available ledger is replayed.
No labelled exception remains. The coordinator's row checks stay for the segments that earlier releases cloned.

A forged file that an earlier release had cloned was still served. The holder of a cloned segment now runs the same proof, with the node's stitched ledgers, before it serves a state file. A false merge
quarantines the segment, which is then repaired. If the ledger of a commit is above the watermark or unreachable, a file that 3652da2 marked is 503, except to the clients that prove merges themselves.

Commit 3b8b471 wrote no mark, so its segments have the provenance of proven ones. A store now serves any cloned state file only with [its own proof](../merge-proofs.md#cloned-state-files).

## Test

`TestPendingMergesAreProvenByTheLedgersThatCommitThem` accepts every segment of a chain through protocols 1 to 19, and refuses a replaced, an added and an omitted merge at each level.
`TestReplayAfterAnUnprovenStateFile` and `TestUnprovenStateFileIsServedOnceItsMergesAreCommitted` cover stored files. `clones/unmarked_cloned_state_file.py` and `TestClonedStateFileWithoutAProofIsRefused` cover those without a mark.

## Cost

Before protocol 12, a segment needs about four more small reads. A chain that ends before its last merge with shadows is committed is replayed from the start of that merge, which is at most
524,288 ledgers. Times were not measured. `CloneRequest` and `CloneResult` have new fields.

Each request for a cloned state file from before protocol 12 reads up to two small files for each level, and waits up to 3 s for an unresponsive holder. Not measured.
