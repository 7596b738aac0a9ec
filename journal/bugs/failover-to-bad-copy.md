# Open: a failover to a bad copy discards a good transfer

## Found by

A model acting as an independent tester.

## Symptom

A slow mirror sent 29 MB for a bucket of 15 MB, in twice the time, once a fast mirror with a truncated copy had recovered from an outage. The result was right.

## Cause

A probe cannot be verified, and a truncated copy looks like one with other compression. The [probe of demoted mirrors](demoted-mirror-stays-idle.md) extends that risk to them.

## Fix

None. Probing only mirrors that state the same size would leave a recovered mirror with other compression idle again, which costs more than one repeated transfer.

## Test

`mirrors/demoted_bad_mirror_discards_progress.py` is an expected failure.

## Cost

None.
