# With a network, a missing header file halts the sync below the highest trusted hash

## Found by

A model acting as an independent tester.

## Symptom

Every checkpoint had a trusted hash, the mirror lacked the header file of 576 to 639, and the endpoint retained 70 of 703 ledgers. The halt settled at ledger 511. Without `--network` it is at 575.

## Cause

No chunk replays the followers' segment, although 512 to 575 are anchored. A follower walks the headers down from the endpoint's oldest ledger before it replays, so it fails without an upload. The halt is [listed where the watermark stops](final4-3-throttled-source-halt-never-settles.md).

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open. It needs a change to how chunks and followers share a segment.

## Test

`following/follower_halts_below_trusted_hash.py`.

## Cost

None.
