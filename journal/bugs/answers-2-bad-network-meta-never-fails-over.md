# Wrong meta from one endpoint halted the node

## Found by

A model acting as an independent tester.

## Symptom

One flipped bit in the meta from the first of two endpoints halted the node as `diverged`.

## Cause

Without a meta source, a rejected copy was a divergence at once, and each retry read the same endpoint.

## Fix

The engine first tries every endpoint's copy.

## Test

`TestFollowerTakesMetaFromAnotherEndpointThanOneWithAWrongCopy`.

## Cost

None known.
