# A second export replaced the operator's single trusted hash

## Found by

A model acting as an independent tester.

## Symptom

The first export kept a `trusted-hashes.json` with one hash, and the second replaced it.

## Cause

Any single hash beside a root state counted as an earlier export's.

## Fix

An export ends its file with a marker of white space, and replaces only a file with exactly its own encoding. Without the marker, as earlier versions wrote it, the hash must also be that of the root state's ledger.
That comparison alone was rejected: an export that is killed between its last two writes would leave the file outdated for good.

## Test

`TestRepeatedExportsKeepASingleHashOfTheOperator`.

## Cost

None known.
