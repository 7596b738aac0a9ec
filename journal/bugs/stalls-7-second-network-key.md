# Of two network URLs that differed only in their query, only the first supplied meta to chunks

## Found by

A model acting as an independent tester.

## Symptom

With a revoked first key, the sync halted at protocol 26.

## Cause

The pool names its members without credentials, and drops a duplicate name.

## Fix

An endpoint joins the pool under a hash of its whole URL. Its requests never used that name.

## Test

`TestNetworkURLsThatDifferInTheirQueryAreBothAsked`.

## Cost

None.
