# A scenario expects a clone that the content digest cannot prove

## Found by

The simulated run `clone-2040` on 5b493681.

## Symptom

The node synced by replay, with the right data, and the run failed with `no ledger was cloned`.

## Cause

The check was wrong. The source ended at ledger 831 with segments of 128 ledgers, and every copy of its incomplete last segment was damaged. The runner stops the source's workers, so it cannot repair that.
Its leader lists the running digests of complete segments only. Without the last one the content digest proves none of them, so the node must not clone.

## Fix

If the damage hits the incomplete last segment of a source node, and no request for its digests succeeded, the run now requires that no ledger is cloned. Every other run still requires cloned ledgers.

The leader could also keep the digests of the incomplete segment. That was not built: a source with workers repairs the segment, and the loss is only time.

## Test

`clone-source-lacks-last-digest`.

## Cost

None.
