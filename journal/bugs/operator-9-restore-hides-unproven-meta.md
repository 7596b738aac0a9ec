# A restore labelled unproven meta as proven

## Found by

A model acting as an independent tester.

## Symptom

A node with `meta_proven_by: trusted_from_source` was backed up and restored with the printed flags. The restored node said `content_digest`.

## Cause

The clone replaced the stated label, although the printed digest was computed from the unproven meta itself.

## Fix

A stated `trusted_from_source` is kept. A repair also writes the node's own mark into the new segment, whatever its source states, so that later backups have it. New nodes no longer produce such ranges.

## Test

`TestClone/of_meta_with_the_unproven_mark`.

## Cost

A digest from a node that replayed does not remove the mark either; a clone without a digest does, by replay. `CloneRequest` has a new field.
