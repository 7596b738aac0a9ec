# A foreign or missing `received` file vouched for copied segments

## Found by

A model acting as an independent tester, by reading.

## Symptom

Segments above the watermark that were copied into a store counted as the node's own uploads if the other node's `received` came with them, or if the store's was deleted or unreadable. Shown in a Go test only.

## Cause

The entries did not state their node, and every read error was taken for a directory of an earlier release.

## Fix

The checksum of an entry of `received` or `stitched` covers the node ID. All files count as received only if the log is absent and the record has no ID. A first version would have replayed everything after the loss of the catalog and of all records, which gives the node a new ID, so the entries of the ID in `admission` are also accepted.

## Test

`TestOnlyTheOwnLogProvesTheOriginOfASegment`.

## Cost

After the loss of `received`, unstitched segments without another copy are replayed.
