# A restarted node halted for meta that its network endpoint had

## Found by

A model acting as an independent tester.

## Symptom

A node of protocol 20 or later with `--network` and no meta source halted as `unsupported` after some downtime.

## Cause

The endpoints were members of the meta pool only beside a meta source, so only followers read their meta.

## Fix

They are always members, and chunks use them for the ledgers that replay cannot execute. If they do not retain a ledger, the halt is still `unsupported`, and asks for a source.
Counting them as ordinary sources was rejected: a divergence in old history would then be reported as missing meta.

## Test

`TestChunkTakesMetaFromTheNetworkWithoutAMetaSource`.

## Cost

Such a node loads a chunk's snapshot before it finds that no endpoint retains its meta. Not measured.
