# `sync` ignored `cache_mb`, `scrub_mb_s` and `bucket_cache_mb`

## Found by

A model acting as an independent tester.

## Symptom

A store of `sync` ran with the default cache despite `[store] cache_mb`, without a warning.

## Cause

It has no flag for them, and its children get no configuration file.

## Fix

`sync` resolves these keys as each role would, and passes them to its children. It warns of every other key of a role's section that it does not apply.

## Test

`TestSyncAppliesTheKeysOfItsRoles`, and `commands/sync_ignores_section_keys.py`.

## Cost

None.
