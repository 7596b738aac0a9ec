# A restore stalls for `publish_grace` beside an incomplete mirror or source node

## Found by

A model acting as an independent tester.

## Symptom

[The stall in the backup's last segment](close4-2-restarted-restore-stalls.md) remains if a mirror lacks a transactions file of that segment, or if a restarted restore also has a source node that ends below it. The state was `syncing` without an error for 302 s.

## Cause

Unless every mirror is a backup, the clone sources are polled only once the follower's block is due.

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open. An attempt also polled them at a block whose file precedes a verified checkpoint, which excludes a checkpoint that is not yet published. Both variants then synced, after 3 s and about 33 s.

It was reverted for a regression beside a source that hangs. A following clone lost its workers while its mirror answered 404 for an old transactions file for 20 s. Without the attempt it resumed after 21 s. With it, it had not resumed after 70 s in 4 of 6 runs; the other two ran on an overloaded machine. By reading, the polling makes the hanging source a mirror again, and the next follower waits for it. Polling at every block would extend that to an unpublished checkpoint. The same delay exists without the attempt once the block is due: with a `publish_grace` of 2 s, the clone resumed after 60 s in one run, and not within 70 s in one before [the fix of the false halt](fixes5-3-restore-exits-on-false-halt.md).

## Test

`clones/restore_stalls_beside_incomplete_source.py`. `mirror` selects the other variant.

## Cost

None.
