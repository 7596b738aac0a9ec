# `export` and `backup` overwrite another chain's files

## Found by

A model acting as an independent tester.

## Symptom

`export` onto another chain's backup, and `backup` onto another chain's archive, exited 0 and destroyed it.

## Cause

Each looked only for its own marker file, although both write `ledger/` and `history/`. An unfinished export has no marker at all.

## Fix

Every command calls `ownership.CheckOutput` before its first write. It compares the backup manifest, the root state, the highest intact header file,
the lake's manifest and its highest intact object with the node. A location whose files all lie above the watermark is refused too.
The root state alone was not enough: two chains can have the same bucket list.

`backup` also keeps a valid first state file, whose pending merges may be those of an archive at the same location.

## Test

`TestBackupLeavesForeignOutputUnmodified`, `TestExportLeavesPartialOutputOfAnotherChainUnmodified`.

## Cost

One listing of `ledger/` and a few reads for each run. Not measured.
