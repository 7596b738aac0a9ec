# An export from `--engine none` wrote state files without their pending merges

## Found by

A model acting as an independent tester.

## Symptom

The export exited 0, although its state files before protocol 12 differed from the archive's, and stellar-core cannot start from them.

## Cause

`export` always asks the node for the cleared files, since it needs their buckets.

## Fix

Users expect exit 0 to mean a standard archive, and may publish it or delete its source. So the export refuses to write such a file, by the rule of `/archive/`. It computes that rule from the headers, which also covers a node of an earlier release.
It checks the first checkpoint before any other, so a new export fails at once. An output that already has the true files is still extended.

Such an archive does serve as a mirror for ledgersync, which 3652da2 allowed, so `--accept-cleared-merges` keeps that use. A warning with exit 0 was rejected, because a script does not read it.

## Test

`TestExportWritesClearedMergesOnlyOnRequest`. For that engine on the public genesis, `TestRealArchivesAreServedWithIdenticalXDR` now requires the refusal, and then compares the same files after an export with the flag.

## Cost

A script that exports such a node needs the flag. A few more requests for headers; not measured.
