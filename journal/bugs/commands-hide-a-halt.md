# Commands ended at the watermark of a halted node without saying so

## Found by

A model acting as an independent tester.

## Symptom

A Parquet export of a node that had halted at ledger 639 of 1,023 exited 0, with nothing on standard error. So did the other exports, `digest` and `verify`.
`statement` of several accounts called an account absent without a warning if it had `--to`, and called every account absent if `--to-time` preceded ledger 2.
`backup` of a current node failed as incomplete, once in 40 runs, when its one sample of the state was `syncing`.

## Cause

Only the CSV reports read the watermark's warning. `backup` had a verdict of its own. The statements took any `not_found` for an absent account, unless the request had an asset.

## Fix

Every command that reads history runs in `runQuery`. That reads the warning of `/v1/watermark` before a command without a last ledger, and prints it last. With a last ledger it does so only after a "not found",
so an answer about old ledgers still needs no quorum. `backup` fails as incomplete only if that warning agrees, or the node is halted.

An account is absent only if a request without any of the user's parameters says so.

## Test

`TestEveryCommandThatDependsOnTheWatermarkWarnsOfAHalt`, `TestBackupOfACurrentNodeIsCompleteWhileTheNextLedgerIsSynced` and `TestAuditorCommands/statements`.

## Cost

One request for each command, and one for each absent account. Exit codes are unchanged.
