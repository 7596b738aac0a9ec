# The root state file of a node without an engine was 400

## Symptom

With `--engine none`, an archive client could not find the newest ledger while the last checkpoint had pending merges from before protocol 12.

## Fix

The root state file then omits `next` from every level, so it states nothing about merges. Clients read it for the ledger, and start from the checkpoint's own state file, which is still refused.
A cleared merge would be false, and an earlier checkpoint would misstate the newest ledger. The first fix omitted the whole bucket list, at which `stellar-archivist status` panicked.

## Test

`TestStateFileIsExactOrRefusedWithoutAnEngine`, `meta/engine_none_refuses_root_state.py`, and `stellar-archivist status` in `TestRealArchivesSyncAndAreServedBack`. stellar-core was not tried.
