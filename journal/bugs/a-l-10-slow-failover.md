# Open: a failover can take up to 9 s

## Found by

A model acting as an independent tester.

## Symptom

`sim campaign --seeds 55` elects a leader after 5 to 8 s, against the target of 3 s.

## Cause

A second coordinator fails while the first may not vote yet. Part of the delay is unexplained.

## Fix

Open. No fix has been tried.

## Test

None yet.

## Cost

None.
