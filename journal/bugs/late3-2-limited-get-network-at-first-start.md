# A new node never started if its endpoint limited only `getNetwork`

## Found by

A model acting as an independent tester.

## Symptom

With 429 for that method, the node stayed `starting`. With 500 it started.

## Cause

The retries used up the timeout that the following request for the tip shared, so no anchor could prove the passphrase.

## Fix

Each request has its own timeout. A `Retry-After` above 5 s on every `getNetwork` should still keep the node waiting, with that cause in status; this was not run.

## Test

`TestEndpointThatLimitsOnlyGetNetworkSuppliesAnAnchor` and `limited_get_network_blocks_first_start.py`.

## Cost

An attempt on an endpoint that hangs takes 10 s instead of 5.
