# Proving pending merges without replay

No hash covers the pending merges of a state file. [Replay proves them](pending-merges.md), but a store that serves a clone executes nothing, and `scan` at first did not.

## `scan`

It passed archives from which stellar-core cannot catch up: a false output, an output after protocol 12, and cleared merges before it.

The form follows `HistoryArchiveState::containsValidBuckets`, by the version of the snap above each level. The headers' protocols would give the same answer, but with `--from` those
headers lie outside the scan, whereas the buckets are read anyway. A state file is kept as 33 indexes into the table of buckets, about 180 bytes.

A merge into level 4 or deeper is in the state file after its commit, or can run again from the one before its start. Levels 2 and 3 have neither: the next ledger commits them, and
they are merged again before the next checkpoint.

| Option for levels 2 and 3 | Consequence |
|---|---|
| The next header, as a clone does | It needs the bucket of that ledger's changes, and so meta or execution |
| Execute one ledger at each checkpoint | Every snapshot must be indexed on disk. That is most of a sync |
| Compare the output with its inputs and the newer levels | Chosen |

The output must be the merge of its inputs, less some keys that a newer level has. A key whose newer entry was last modified before the merge began must be absent. A key that changed again
later may or may not have been in a shadow, so a false output can pass if it differs only in such superseded entries. `inexact_merges` counts the merges that have one: 15 in the 17
checkpoints of the public network's sample, and 13 in the 15 of stellar-core's chain `all`.

Measured on three cores, from a directory, in three alternated runs, in seconds:

| Archive | Before | After |
|---|---|---|
| 255 ledgers, protocol 9 | 0.04, 0.06, 0.10 | 0.03, 0.04, 0.04 |
| 20,031 ledgers, protocol 19, 355 MB | 2.14, 1.65, 1.77 | 1.75, 1.49, 1.46 |
| 20,031 ledgers, protocol 9, 255 MB | 1.44, 1.55, 1.59 | 1.78, 1.67, 1.69 |
| The same, in an earlier series | 1.28, 1.45, 1.55 | 1.83, 2.03, 1.94 |
| 1,088 public ledgers, protocol 8, 9 MB | 0.09, 0.07, 0.07 | 0.24, 0.19, 0.38 |

The last one is mostly state, which is fetched a second time for the deep merges that the scan's end leaves uncommitted. That happens once for a scan, and only if it ends with such merges.

## Cloned state files

A store proved a cloned state file at each request. If the ledger that commits a merge was absent, it refused only files that their provenance marked as unproven, and commit 3b8b471 had marked none.

| Where to keep the proof | Consequence |
|---|---|
| In the provenance of the segment | Each old segment is rewritten, and the mark says nothing about the bytes beside it |
| In a log of segment IDs | An ID does not cover the pending merges, so a false copy would inherit the mark |
| In a log of the state files' hashes | Chosen. 20 bytes a checkpoint, valid for any copy, and proven again if it is lost |

New clones are proven again by their stores too, since no stored byte tells them from old ones. That runs on one goroutine, pauses while uploads wait, and did not show in the restore of 8,191 ledgers
(1.63, 2.60 and 1.31 s against 3.15, 1.79 and 1.66). Requests for its 128 state files took 0.12, 0.06 and 0.06 s against 0.18, 0.13 and 0.13.

The first test of the refusal passed before the fix. It named a false output that no row of the segment had, so the segment's own check found it. Swapping two outputs needs the later ledger.

## Replay after a clone

Replay distrusted the stored state file at its start only if the provenance marked it. After an unmarked clone, a false merge into level 5 was copied into the replayed state files and served,
and a false one that the next ledger commits halted the node as `diverged`. `TestReplayAfterAnUnmarkedCloneCopiesNoFalseMerge` showed both.

| Which cloned starts to distrust | Consequence |
|---|---|
| All | The replay at the end of a restore needs the headers of earlier checkpoints, whose segments may not have arrived |
| Those without a new mark in the provenance | It changes the bytes of backups, which earlier releases must still restore, and a field of status |
| Those that the present leader has not had cloned | Chosen. No stored byte changes. After a change of leader, a start is proven from the stores once more |

That choice trusted the wrong copy, and left the files that an earlier release had replayed. [Replay now distrusts every stored merge](bugs/false-merge-outlived-its-clone.md).

## Executing one ledger

The comparison [let a false output pass](bugs/scan-accepts-false-shallow-merge.md). The next ledger commits levels 2 and 3, and by the next checkpoint their superseded entries are merged away, so only that ledger's header covers them.

| Option | Consequence |
|---|---|
| Exit 1 for an inexact merge | Nearly every true archive fails, so the code says nothing |
| Replay every ledger | The cost of a sync |
| **Execute the next ledger of each inexact state file** | Chosen. The last state file has none, so its own 64 ledgers are executed from the previous one |

Those 64 ledgers also decide after a divergence: they give the true outputs, and so tell a false merge from a fault of the engine. If they cannot be executed, a divergence with the header's results counts as a false merge.
The passphrase is the stated or public one that a transaction's hash proves. Each goroutine keeps its last session open, since a bucket file that nobody uses is reread when it is opened.

Measured on three busy cores, in three alternated runs:

| Archive | Seconds before | After | Inexact before | After |
|---|---|---|---|---|
| 20,031 ledgers, protocol 9, 50,000 accounts, 428 MB (795 MB fetched after) | 2.05, 2.33, 1.83 | 6.71, 6.01, 7.99 | 628 | 0 |
| 1,088 public ledgers, protocol 8 (one run, two cores) | 0.33 | 0.36 | 15 | 4 |
| stellar-core's chain `all` (likewise) | 0.09 | 0.12 | 13 | 0 |

Each execution loads the order book, which was not measured at the size that the public network had at protocol 11.

## What is left

- With `--from`, a deep merge that begins below the range and is committed above it is only compared with its inputs. `TestFalseDeepOutputThatPassesIsCountedAsInexact` shows that it is counted.
- A private network's archive whose state files all omit or falsify the passphrase cannot be executed. Its merges are counted too.

## Which check `scan` applies

| Pending merge | Check |
|---|---|
| Into level 4 or deeper, and committed within the scan | The state file after the commit has that bucket |
| Into level 1, or into level 4 or deeper and begun within the scan | The merge is run again |
| Any other | The output has exactly the entries of its inputs, less those that a newer level supersedes. In levels 2 and 3, execution decides what that leaves open |
