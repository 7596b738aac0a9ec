# A crash of `sync`'s coordinator undid the mirror commands

## Found by

A model acting as an independent tester.

## Symptom

After `sync` had restarted its coordinator, a revoked key and a removed mirror were used again. Commit 3652da2 keeps both changes.

## Cause

[The fix that lets flags restore a source](operator-5-sync-ignores-mirror-flag.md) applied them once for each process.

## Fix

`sync` gives its coordinators one random ID, and the node's settings record the last ID whose flags were applied.

## Test

`TestRestartWithinARunKeepsTheMirrorCommands` fails without the fix. `coordinator_crash_reverts_mirror_commands.py` passes.

## Cost

One flag, and one field in the settings.
