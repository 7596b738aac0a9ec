# After a short outage of the good mirror, a slow mirror kept a file

## Found by

A model acting as an independent tester.

## Symptom

A file of 3 MB stayed with a mirror of 16 kB/s, although the fast one had returned.

## Cause

A fetch abandoned a mirror only once, on an estimate, and spent that while the other still failed.

## Fix

One rule, in `failover.go`, replaces that and the rule for pieces. While a transfer waits for its mirror, its remaining time is compared with the estimate of each other mirror for the whole file.
One that seems four times faster is asked for the first MiB, and takes over only if the measured rate confirms that. A mirror that still fails thus costs no progress.
Each failover doubles the time before the next comparison, so a fetch ends even if every mirror is fast only for that MiB. [Races](../transfer-races.md) have since replaced this rule.

## Test

`TestSlowMirrorLosesAFileToOneThatHasRecovered`, `TestFailoversEndIfEveryMirrorIsFastOnlyForThePrefix`.

## Cost

Up to 1 MiB for each probe. Not measured.
