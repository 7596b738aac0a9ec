# A failover to a bad copy discarded a good transfer

## Found by

A model acting as an independent tester.

## Symptom

A slow mirror sent 29 MB for a bucket of 15 MB, in twice the time, once a fast mirror with a truncated copy had recovered from an outage. The result was right.

## Cause

A probe cannot be verified, and a truncated copy looks like one with other compression. The [probe of demoted mirrors](demoted-mirror-stays-idle.md) extends that risk to them.

## Fix

The other mirror [races](../transfer-races.md) the transfer, which is cancelled only once the other copy has verified.

## Test

`TestBadCopyOfAFastMirrorDiscardsNoProgress` and `mirrors/demoted_bad_mirror_discards_progress.py`.

## Cost

The bytes of the bad copy, once.
