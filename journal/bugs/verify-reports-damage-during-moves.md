# `verify` reported lost copies while segments moved

## Found by

A model acting as an independent tester (W27).

## Symptom

During a drain, `verify` and `audit` exited 1 with "0 of 2 copies are present", although every segment had two copies throughout.

## Cause

The replies of the stores were treated as one snapshot. Each store lists its segments at another time, and omits those that are deleted before their turn.
The command repeated a batch once, and other segments moved during the repetition.

## Fix

`Reader.CheckSegments` lists every store's segments twice after the check, and checks an aligned range again unless both listings show exactly the checked copies. The command's repetition is deleted.
A range is also checked again while the record has a store that the leader's session has not announced. After eight checks it is a problem, not damage.

Absent copies are damage only if no store or range went unchecked. The expected number is the lower of the settings before and after the check.

| Option | Verdict |
|---|---|
| Count the union of two checks | A segment with one copy that moves would count as two |
| Repeat the check until two agree | A check is long, so a drain and the move back can hide one segment from both |
| Ask the leader's inventory | `verify` would no longer be independent of it |
| **Two listings after the check** | Chosen |

A false absence now needs three moves of one segment: one during the check, and one between the stores' replies to each listing. A counter of changes for each aligned range would exclude that too.

## Test

`TestSegmentThatMovesDuringACheckIsCheckedAtItsNewStore`, `TestCheckWithoutAMemberOfTheRecordIsIncomplete`, three cases of `verify.TestRun`, and `operator/verify_reports_damage_during_moves.py`.

## Cost

Two calls to each store for each batch, which read no file, and a new call between stores. The copies on an unreachable store are now under `problems`, not `damaged_ranges`. The exit code is still 1.
