# Open: another chain's directory without a node ID is merged

## Found by

A model acting as an independent tester.

## Symptom

A store on a directory that commit 3652da2 wrote for a longer fork, at the first start after the upgrade, leaves a false watermark.

## Cause

Two records without an ID count as one node.

## Fix

Open. No fix has been tried. Their digests could be compared at a common ledger.

## Test

`storage/foreign_directory_without_id.py --at-upgrade`, which needs a build of that commit and does not run in CI.

## Cost

None.
