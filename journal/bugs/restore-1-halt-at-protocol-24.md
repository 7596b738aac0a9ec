# Replay from a backup halted at the upgrade to protocol 24

## Found by

A model acting as an independent tester.

## Symptom

A restore whose `--content-digest` was below the upgrade halted there, and blamed a missing state file. A clone of a node rejected its meta there if the checkpoint restores a repaired entry.

## Cause

The upgrade repairs hot archive entries, which no meta records. The engine took them from the checkpoint's state file and buckets on the mirrors, and from the later meta of the meta sources. A backup has these only within its segments.

## Fix

`meta.RepairSource` also asks the clone sources for all three. The ledger's hash still proves the result. A backup that ends within the upgrade's checkpoint has no such state, which was [another bug](operator2-backup-ends-at-protocol-24.md).

## Test

`TestReplayFromBackupPassesProtocol24`, `TestBackupReadsSmallBuckets`.

## Cost

Not measured.
