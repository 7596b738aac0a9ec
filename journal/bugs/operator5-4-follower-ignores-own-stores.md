# A new follower does not read the stitched ledgers of its segment from the node's stores

## Found by

A model acting as an independent tester.

## Symptom

A restored node without a mirror had followed beyond the backup's last segment. After a kill of its workers, or a restart, it stopped, although it stored ledgers 768..851 and the endpoint retained the rest. The expiry of `publish_grace` did not help. A plain node that restarted during a mirror outage halted too, in one run. It takes a retention below `segment_ledgers`.

## Cause

`catchUp` takes the headers and transactions from the start of the segment only from mirrors and clone sources. The cause is from reading the code.

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open.

## Test

`clones/worker_kill_stalls_restored_node.py`.

## Cost

None.
