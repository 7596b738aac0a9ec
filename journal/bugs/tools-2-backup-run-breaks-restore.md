# A run of `backup` made a concurrent restore halt

## Found by

A model acting as an independent tester.

## Symptom

A run replaced the short segments by a full one while a restore fetched them. The restore exited 3, and `verify --backup` reported damage.

## Cause

`FetchSegments` continued at a ledger where no segment started any more, and that absence counted as definite.

## Fix

If a continuation is absent, it starts again at the first ledger, at most twice. That covers source nodes too.

## Test

`TestShortSegmentsAreReadOnceAndMayBeReplacedMeanwhile`.

## Cost

The short segments before one that is really missing are fetched three times.
