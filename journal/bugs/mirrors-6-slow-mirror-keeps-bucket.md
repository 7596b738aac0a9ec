# A slow mirror kept a large bucket beside an idle fast one

## Found by

A model acting as an independent tester.

## Symptom

16 MB took 66 s from a mirror of 250 kB/s, whose compressed copy differed from that of the fast one.

## Cause

No rule compared the remaining time with a restart elsewhere.

## Fix

The [failover](mirrors-5-slow-mirror-keeps-file.md) also measures a bucket in pieces, against the mirrors that cannot supply those pieces.

## Test

`TestSlowMirrorLosesAFileToOneThatHasRecovered`.

## Cost

The pieces that were fetched are discarded. Not measured.
