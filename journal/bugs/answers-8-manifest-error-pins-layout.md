# A 503 for a manifest fixed a wrong layout

## Found by

A model acting as an independent tester.

## Symptom

With `#ledgers_per_batch`, an outage at the start left the lake unreadable after it had ended.

## Cause

Any error counted as an absent manifest, and the assumed layout was kept for good.

## Fix

That of [the repaired manifest](connectors-13-manifest-not-reread.md).

## Test

`TestFailedManifestRequestDoesNotFixTheLayout`.

## Cost

No further cost.
