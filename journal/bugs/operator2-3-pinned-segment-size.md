# A restore could still keep the default segment size

## Found by

A model acting as an independent tester.

## Symptom

It halted at ledger 0 for good after a first start beside a damaged `backup.json`, or during an outage of the backup with a stopped node as a second source.

## Cause

A damaged manifest ended the wait for the size, and any source node disabled it.

## Fix

A new node with a backup and no mirror waits until a source states its size. It reads a damaged manifest again. A node with only source nodes still does not wait, since it can replay from their archives.

The first fix ended the wait with exit code 2 after `transient_timeout`, on which systemd does not restart. Review found that, and the same exit in the search for the passphrase
when only the state files were throttled. Both are now halts that name the file and each source's answer, and that end when a source answers.

## Test

`TestRestoreWaitsForTheRepairOfItsManifest`, `TestSizeSearchHaltsOnDefiniteAnswersOrAfterTheTimeout`, `TestThrottledStateFilesHaltThePassphraseSearch`,
`clones/damaged_manifest_pins_segment_size.py` and `clones/stopped_node_pins_segment_size.py`.

## Cost

During the wait, status shows the default segment size. A node that needs `--network-passphrase` and has a dead mirror halts with that advice instead of exiting.
