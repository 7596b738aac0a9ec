# Index entries of foreign segments hid balances

## Found by

A model that reviewed the design, and a model acting as an independent tester.

## Symptom

After a fork's segments were removed and replayed, 54 of 122 accounts lacked trust lines, with status 200 and for good. While such segments were still unstitched, intact peers gave wrong balances too.

## Cause

Searches, merges and shard pages filtered entries by ledger instead of by segment. A trust line whose newest hit was false was then left out, since only account entries and list members had a fallback.

## Fix

[An entry counts only while its own segment is stitched](../index-ownership.md), and existing files are rebuilt. `reader.ReadNewestVersions` confirms every hit, and searches on after a false one.

## Test

`TestEntriesCountOnlyWhileTheirSegmentIsStitched`, `TestReplacedSegmentLeavesNoEntriesAfterMergesAndARestart`, `TestFileOfRules3HidesNoMemberAndIsRebuilt` and `TestFalseHitsChangeNoBalanceOrHolder`.
The scripts are `limits/removed_foreign_segments_hide_balances.py` and `limits/unstitched_foreign_segments_answer_balances.py`.

## Cost

One rebuild of each index and shard. A check that an entry has ever existed now reads one ledger.
