# Executed meta replaced the meta of a clone source

## Found by

A model acting as an independent tester, with `sources/executed_meta_halts_restore.py`. It was a regression of [the execution of early ledgers](forged-changes-before-protocol-8.md).

## Symptom

A clone or a restore of a node of c11488c6 failed as `other_digest`, if that node had stitched false meta before protocol 8 in a range that the clone replays.

## Cause

The engine replaced meta that `--content-digest` had proven.

## Fix

Such input has `HasDigestedMeta`, and keeps its meta. The tester proposed `IsStitched`. That also marks a lake's copy in a repair, which would then never give the executed meta that was stitched (read, not run).

## Test

`TestExecutionBeforeProtocol8KeepsDigestedMeta`, and the script.

## Cost

A clone inherits its source's false meta, as it does in the segments that it copies.
