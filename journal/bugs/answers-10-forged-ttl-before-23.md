# A forged TTL within a ledger was served as the final one

## Found by

A model acting as an independent tester.

## Symptom

At protocols 20 to 22, a lake raised the first of two extensions in one ledger above the second. Queries served the forged value.

## Cause

The prover took the last write, and the queries the largest.

## Fix

That of [the forged final TTL](connectors-1-forged-ttl.md).

## Test

`forged_ttl_before_protocol_23.py` fails without the fix, and passes with it, as does its control.

## Cost

See that entry.
