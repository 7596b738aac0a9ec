# Files of a node with another engine displaced a store's own copies

## Found by

A model acting as an independent tester.

## Symptom

Segments of a `replay` node were copied into a stopped store of a `meta` node of the same chain. The store deleted 3 of its 4 own segments, and no other store accepted the files that it kept.

## Cause

An ID covers only content, so the copied files had the marked IDs. Of two files with one ID, the second name was quarantined and then deleted. Only uploads and the receipts of an inventory were compared with the identity.

## Fix

Every opening of a segment file compares the identity, and a mismatch moves the file to `foreign/`. A starting store opens the files that share an ID before it selects one. A file that has a marked ID and no duplicate is detected by its first read, verification or scrub, so that a start still opens few files.

## Test

`TestFileOfAnotherEngineIsNoCopy`.

## Cost

Not measured.
