# A mirror outage halts a node although its endpoint has every ledger

## Found by

A model acting as an independent tester.

## Symptom

A node was over one segment behind, and its mirror answered 503. With timeouts of 10 s, `status --wait` and `sync --exit-when-synced` exited 3, and a node that kept running synced from the endpoint about 15 s later. With the defaults it halted after 308 s, and was still halted after 700 s. With a 404 it synced in about 2 s.

## Cause

That of [the stall after the shutdown of a clone source](operator5-2-stopped-source-stalls-restarted-clone.md).

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open.

## Test

`following/mirror_outage_halts_beside_endpoint.py`.

## Cost

None.
