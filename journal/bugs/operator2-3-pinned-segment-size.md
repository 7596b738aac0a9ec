# A restore could still keep the default segment size

## Found by

A model acting as an independent tester.

## Symptom

It halted at ledger 0 for good after a first start beside a damaged `backup.json`, or during an outage of the backup with a stopped node as a second source.

## Cause

A damaged manifest ended the wait for the size, and any source node disabled it.

## Fix

A new node with a backup and no mirror waits until a source states its size. It reads a damaged manifest again. A node with only source nodes still does not wait, since it can replay from their archives.

## Test

`TestRestoreWaitsForTheRepairOfItsManifest`, `restore/damaged_manifest_pins_segment_size.py` and `restore/stopped_node_pins_segment_size.py`.

## Cost

During the wait, status is 503 with the backup's error. The restore exits 2 after `transient_timeout`.
