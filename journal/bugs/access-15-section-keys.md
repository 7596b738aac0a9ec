# Open: `sync` ignores `cache_mb`, `scrub_mb_s` and `bucket_cache_mb` in the sections of its roles

## Found by

A model acting as an independent tester.

## Symptom

`sync` ignores `cache_mb`, `scrub_mb_s` and `bucket_cache_mb` in the sections of its roles.

## Cause

It has no flag for them, and its children get no configuration file.

## Fix

Open. No fix has been tried.

## Test

`access/sync_ignores_section_keys.py` runs as an expected failure.

## Cost

None.
